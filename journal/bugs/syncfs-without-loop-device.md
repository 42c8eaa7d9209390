+++
status = "fixed"
+++

# `sync` and `syncfs` confirmed nothing before Linux 6.18, or without loop devices

## How it showed

With the loop devices hidden, `syncfs` returned 0, and the node's death then lost the changes that it had covered.

## The cause

FUSE [passes `syncfs` on](../hearing-of-syncfs.md) only for a mount that has a block device, and only since Linux 6.18. Otherwise the kernel returns 0 without a request, so the daemon can neither act nor fail.

## The fix

Now [a bell](../a-bell-for-sync.md) tells the node of each sync, which [`syncs.sh`](../../tests/guest/syncs.sh) tests. The rest of this page is about the first fix, which that has replaced.

On such a mount nothing is left for a sync to do. Every write is treated as if it had `O_DSYNC`, and every other change is committed, under its locks, before it is answered (`fs/src/durability.rs`).
A hot inode's host did that already. A store to a mapping is never answered, and `syncfs` does not wait for its writeback, so shared writable mappings are refused there.

## The test

`syncfs-without-loop-device` in `tests/bugs/lost` makes 14 kinds of change, each as the last on a node that is then killed.

## The cost

Only on such machines, and the node says so when it mounts. Each change waits for a flush of the disk, and so for the end of an outage. Writing 1,000 files of 20 kB took 1.6 s in place of 0.4, with the store in memory.
[Shared writable mappings are refused](old-kernels-refuse-mappings.md).

## Attempts to break it

Every transaction in `fs` that a call makes was traced to a commit before its answer. Thirteen kinds of change were then made without loop devices, with the store frozen, and with its flushes stalled.
Each gave `EIO` after 25 s, nobody was fenced, and two nodes agreed afterwards on what had happened. Several had taken effect in spite of the error, as a call that runs out of time may.
A `chmod` or truncate that failed in its commit [was not announced to the other nodes](failed-change-is-not-announced.md).
