+++
status = "fixed"
+++

# A very large zeroing holds other nodes up for 25 s, and gives `EIO`

## How it shows

An independent tester of the design found it, on release 0.5.0.

A zeroing (`fallocate -z`) of 2,000 GiB on an empty volume of 40 TiB, with the disk 1 ms away, gives `EIO` after 25 s. All that time a `stat` of the file
on another node waits. The file keeps its size, and the space that it had got by then. There is no fault.
Right: it succeeds, as on a local disk (P19, P37).

## The cause

A zeroing allocated group by group under the call's one deadline, and kept the inode's exclusive lock throughout.

## The fix

A zeroing of over 256 MiB first [allocates as `fallocate` does](large-fallocate-gives-eio.md#the-fix), letting the lock go between steps. Its pass under the lock then finds nothing to do, unless another node has cut the range meanwhile.
Other nodes can see the file's count of blocks grow before its size and times change. In the script, the other node's `stat` no longer waits.

## The test

[`large-zeroing-holds-other-nodes`](../../tests/bugs/stuck/large-zeroing-holds-other-nodes.py) shows it on release 0.5.0.
