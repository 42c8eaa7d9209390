+++
status = "fixed"
about = "by a clear error"
+++

# A loss that came to light during a read-only remount was hidden from `syncfs`

It is what [recording each loss in the superblock](direct-remount-hides-loss.md) had left.

## How it showed

A node is paused with unsynced changes, and fenced. A program remounts it read-only by the `mount` system call, which waits for the node. The node wakes and learns of its loss. The remount and a later `syncfs` both succeeded.

## The cause

- `reconfigure_super` bars all writers before it calls `fuse_reconfigure`, whose sync is the first that we hear of the remount. The result of that sync is dropped.
- `sync_filesystem` sends nothing for a read-only superblock, so `syncfs` then gives only what the superblock has recorded.
- FUSE records an error there only for a writeback, which needs a file that is open for writing.

So no later report is possible. We called that a limit, until [a check](../checking-the-verdicts.md) saw that the remount could be refused.

## The fix

**A read-only remount that bypasses the helper gives `EBUSY`.** `sb_prepare_remount_readonly` refuses while the kernel has an inode with no links. Each mount has one such, the *latch*, which an inotify watch holds (`machine::linux::latch`).
The helper gives it a link for the time of its own call. It asks the node before and afterwards, so it reports a loss that comes in between.

| Option | Why not |
|---|---|
| Keep a file open for writing on a copy of the mount | The copy keeps the superblock, so a plain `umount` would return with nothing written back |
| Close the latch only while something is unsynced | The first change after each quiet spell would have to wait for a call through the mount |

Neither was built.

## The cost

`mount -i -o remount,ro` always fails. `mount -o remount,ro` runs the helper, and works as before. Each node takes one inotify instance from its start.
The latch is fitted just after the mount, in the background. A node that cannot fit it logs a warning.

## The tests

[`loss-during-remount-is-hidden`](../../tests/bugs/lost/loss-during-remount-is-hidden.py). The tests of the superblock's record now open the latch as the helper does, and keep their verdicts.
