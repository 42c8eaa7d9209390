+++
status = "open"
class = "hangs"
issue = "**A very large zeroing holds other nodes up for 25 s, and gives `EIO`**."
scripts = ["large-zeroing-holds-other-nodes"]
+++

# A very large zeroing holds other nodes up for 25 s, and gives `EIO`

## How it shows

An independent tester of the design found it, on release 0.5.0.

A zeroing (`fallocate -z`) of 2,000 GiB on an empty volume of 40 TiB, with the disk 1 ms away, gives `EIO` after 25 s. All that time a `stat` of the file
on another node waits. The file keeps its size, and the space that it had got by then. There is no fault.
Right: it succeeds, as on a local disk (P19, P37).

## The cause

By reading: `Data::change_space` (crates/fs/src/calls/data/shape.rs) allocates group by group under the call's one deadline. Unlike a plain allocation,
a zeroing keeps the inode's exclusive lock throughout, so a cure that only lifts the deadline would make the other nodes fail.
With CONTROL=1 it asks for 10 GiB.

## What was tried

Nothing yet.

## The test

[`large-zeroing-holds-other-nodes`](../../tests/bugs/stuck/large-zeroing-holds-other-nodes.py) is expected to fail.
