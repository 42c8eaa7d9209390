# A write through an `io_uring` gives `EAGAIN` at an old end

**This bug is open.**

## How it shows

A write through an `io_uring` gives `EAGAIN` if its offset is a size that this node's kernel has had since the last write here, and the file no longer ends there.
After more than 32 such sizes, every offset between them counts. The next try succeeds, unless it races another change of the size.
An append through a handle with `O_APPEND` is spared, unless it [may be part of a long one](long-append-is-torn.md).

If the entry has been used again, a direct read into a mapping can give `EAGAIN` too, and `RWF_NOAPPEND` gives `EOPNOTSUPP`.

## The cause

A request [carries neither the call's flags nor its buffer](what-a-request-leaves-out.md). `generic_write_checks` turns an append into an offset, and `fuse_write_flags`
passes on only the handle's flags, with `O_DSYNC` and `O_SYNC`. The daemon refuses what could destroy data.

## What was tried

Reading the flags from the submission queue spared most of these errors, but [lost data](reused-ring-entry-overwrites-append.md).
Proving after each growth that no append is on its way would leave only true races. It would cost each growth a request on every watcher, and has not been tried.

For true races, no reading of the queue can give both no false error and no misplaced write. Take an append whose entry has been filled in again with a write of the same bytes at the old end, and that write
by itself with its entry intact. The request, the queue and the buffer are the same in both, and the right results differ. The same holds the other way round. So one of the two must be refused or misplaced.
A misplaced write is the worse bug: it is silent, and can destroy another node's synced bytes, while `EAGAIN` changes nothing and can be tried again.

## The test

[`ring-write-gives-eagain`](../tests/bugs/wrong/ring-write-gives-eagain.py) is expected to fail, and so is [`intact-ring-entry-gives-eagain`](../tests/bugs/wrong/intact-ring-entry-gives-eagain.py), whose program never uses an entry again. In five runs, 40 to 87 of its 100 racing appends gave `EAGAIN`; before the fix, none did.
