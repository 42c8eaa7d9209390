+++
status = "open"
class = "lost-data"
issue = "**A read-only `syncfs` misses a loss that the node learns of during the remount**, or a few milliseconds before. `umount` reports it. Remount with the helper, which syncs first."
scripts = ["loss-during-remount-is-hidden"]
+++

# A loss that comes to light during a read-only remount is hidden from `syncfs`

It is what [recording each loss in the superblock](direct-remount-hides-loss.md) has left.

## How it shows

A node is paused with unsynced changes, and fenced. A program remounts it read-only by the `mount` system call, which waits for the node. The node wakes and learns of its loss. The remount and a later `syncfs` both succeed.

## The case for a limit

- `reconfigure_super` bars all writers before it calls `fuse_reconfigure`, whose sync is the first that we hear of the remount. The result of that sync is dropped.
- `sync_filesystem` sends nothing for a read-only superblock, so `syncfs` then gives only what the superblock has recorded.
- FUSE records an error there only for a writeback, which needs a file that is open for writing.

To keep such a file open at all times would make every remount and unmount busy. To make the superblock writable again would break the remount's own promise, for every other mount of it.

## Why it is open

[A check of that argument](../checking-the-verdicts.md), by a model and by reading, found it short of a proof.
The three points hold in Linux 6.12. But they show only that no *later* report is possible, and the remount can be refused instead. Nothing was built.
`sb_prepare_remount_readonly` gives `EBUSY` for a writer on *any* mount of the superblock, while `umount` looks only at its own. So a file that is open on a copy of the mount makes no unmount busy. [The guards of directories](../locks-on-directories.md#what-is-built) use such a copy.

**Next:** keep the alarm's file open for writing on a copy of the mount, and have the helper ask the node to sync and close it. A remount that bypasses the helper then gets `EBUSY`, a clear error that breaks none of the brief's promises.
The copy keeps the superblock alive, so the node must notice an unmount by other means.

## The test

[`loss-during-remount-is-hidden`](../../tests/bugs/lost/loss-during-remount-is-hidden.py) is expected to fail. It asserts that `umount` reports the loss.
