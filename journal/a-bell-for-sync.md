+++
topic = "kernel"
+++

# A bell for sync

**Where the kernel sends no `SYNCFS`, a dirty sector of the mount's loop device tells the node of each sync, and a failed writeback tells every handle of a failure.**
So no change waits for the disk there, and mappings are allowed.

## The problem

Before Linux 6.18, `syncfs`, `sync` and `umount` [ask a FUSE daemon nothing](hearing-of-syncfs.md). The node committed each change before it answered, which made
1,000 small files take 1.6 s in place of 0.4. A store to a mapping has no answer, so those mappings were refused, and no render task ended.

## Hearing

| Option | Result |
|---|---|
| Answer a writeback only once it is durable | With the daemon frozen, `syncfs` gave 0 in 3 ms on both 6.1 and 6.12. |
| Keep a hidden inode dirty | By reading, it needs `FUSE_WRITEBACK_CACHE`, with which the kernel trusts its own sizes. |
| Keep a sector of the block device dirty, with a private FUSE file behind it | Each kind of sync waits for that write. None of 256 pages was lost, where all had been. |

A first trial kept the bell in two more processes, and used one sector. Beside three loops of `syncfs` one call took 8 s, since the next write of that sector could begin before a waiter had woken.
Now two sectors take turns, a thread of the daemon keeps the bell, and one of the supervisor fails the rings of a frozen daemon: after 25.9 s in the test.

The last close of a loop device rings, so a dying process must let go of the bell first. The kernel releases a dying process's highest descriptor first, and the bell is given a higher one.

## Failing

A ring's error is one flag on the block device, which the first waiter takes. The trial had two holes.

1. With the daemon dead, 9 to 12 of 400 overlapping calls gave 0 on 6.12.
2. With its keepers killed too, only the first calls failed.

A failed writeback of the file system itself is recorded in the superblock, and fails one `syncfs` through *each* open handle. So the kernel is given a file that no volume has, and a
writeback of it is failed before any ring is. That closes the first hole. For the second, one writeback of that file is never answered. The kernel fails it when the connection ends, with no process of ours left.
Without either one, 7 of 8 overlapping calls gave 0 on 6.12 in [the test](../tests/guest/syncs.sh).

A second `syncfs` through the same handle can then give 0, as on a local disk that has failed. An undertaker that stayed for as long as the dead mount would fail that one too,
but it would keep its mount namespace, and so the mount, for good.

**A wrong guess:** we made the page dirty in the daemon, and took it to stay dirty. One mount in six hung, because the kernel began the writeback at once, and the fault was tried again and waited for
it with the daemon's memory locked. Now a child makes the store, and only a writeback with a mark in it is held.

## Who is told

A ring names no caller, and the rule is that [each process hears of a loss](what-a-sync-answers-for.md).

| Option | Result |
|---|---|
| Fail every `syncfs` until the next mount | The trial's. One crash breaks `syncfs` for good. |
| Fail them all while a thread lives whose change was lost, and otherwise each open handle once (c75c6698) | After a crash nobody knows those threads, so [a job got 0](bugs/old-kernels-syncfs-fails-once.md). |
| After a loss, search `/proc` for threads in `syncfs` on this mount while each ring waits | Chosen. The alarm sounds for each that is owed the error, so other open handles get it again. |

A thread that is running shows no call, and on one processor the caller often is. So the search waits until it sleeps, shows a stack, or has run for 20 ms. A mount that has lost nothing makes no search.

## Why it does not serve every kernel

From Linux 6.16 on there can be no tripwire, so a dead mount would confirm syncs. The bell can also [cost a detached mount its life](bugs/old-kernels-detached-syncfs.md), and costs a second mount, two threads that wake twice a second, and a commit whenever the kernel writes old sectors. So `SYNCFS` stays where the trial at mount sees it come,
and such a node has none of this. Committing each change is gone.
