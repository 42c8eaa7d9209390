+++
status = "fixed"
+++

# An append of over 1 MiB or 256 segments was torn

## How it showed

One node appended 3 MiB at a time while another appended single bytes. Those came in the middle of 14 of 16 long appends, each of which reported its full length.

## The cause

The kernel sends such a write in pieces, and marks none as the first or the last. Each went to the end of the file as it then was.

## The fix

`session::long_appends` counts the pieces off against the length of the caller's call, which it [looks up](../what-a-request-leaves-out.md). A later piece is written only if the file
still ends where the one before did, which the host checks in the append's own transaction. Otherwise it is refused, and the kernel reports the earlier pieces as a short write.

Other nodes cannot be kept out meanwhile, since the next piece can wait without end for a fault in the program's buffer.

## The test

`long-append-is-torn` and `append-of-many-segments-is-torn` in `tests/bugs/wrong`, and the module's unit tests.

## The cost

A long append that races another node's is short, and its program must write the rest, as most libraries do.
Each append of 256 bytes or more through a handle with `O_APPEND` costs a look at `/proc`, as those to a hot file did already, and a `writev` costs two.
One node's appends of 1,000 bytes fell from 43,000 and 32,000 a second to 7,600 and 11,000. That compares a release build with a debug one, on a busy machine.

Where the count is unknown, a call's first piece can be taken for a later one, and then gives `EAGAIN` if it races. That needs an `io_uring` whose entry has gone, or a long `RWF_APPEND` write that follows one which raced nothing.

## What is left

[An append whose pieces cannot be counted](uncounted-append-is-torn.md) is still torn.

## Attempts to break it

A refused piece resets the count, as it should. A call that ends early for another reason does not, [which needed another fix](append-after-a-fault-is-torn.md).
