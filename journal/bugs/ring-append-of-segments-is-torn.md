+++
status = "fixed"
+++

# An append of over 256 segments through an `io_uring` was torn

## How it showed

An append of 1,024 small segments through an `io_uring` reported its full length, with other nodes' appends between its pieces.

## The cause

[Long appends](long-append-is-torn.md) are kept together by counting their pieces, which needs the call's length. A ring's list of segments may be used again once it has been submitted, so the daemon did not read it.

## The fix

The daemon reads the list, and takes the length from it if the segments [hold the piece's own bytes](ring-write-gives-eagain.md). A count that has begun goes on even if the entry has gone by the next piece.

## The test

`tests/bugs/wrong/ring-append-of-segments-is-torn.py`.

## The cost

Such an append is now short if it races, as one by `writev` is. By reading, each piece costs a read of the program's memory for every segment of its first 4,096 bytes.

## What is left

[An append whose list has gone before its first piece](uncounted-append-is-torn.md).

## Attempts to break it

[With `O_DIRECT` it was still torn](direct-ring-append-is-torn.md), since the kernel appended the rest by itself.
