+++
status = "fixed"
+++

# A read-only remount that bypassed the helper hid a loss from `syncfs`

## How it showed

`syncfs` and `umount` succeeded after a loss if the mount was made read-only without `mount.glockworks`, as by `mount -i`. The developer who [fixed this for the helper](remount-hides-loss.md) found it.
After a failed writeback, ext4 and XFS do fail that `syncfs`.

## The cause

Linux drops the result of the sync that it makes for a remount, and passes no `syncfs` of a read-only mount on, for any file system.

## The fix

For `umount`: a remount's sync no longer uses up the error, so the node's mark in `/run/glockworks` stays set, and the helper reads that for a read-only mount.

A read-only `syncfs` still reports a failed writeback, which the kernel records in the superblock. So [the alarm of old kernels](../a-bell-for-sync.md#failing) is sounded on every kernel, as soon as there is a loss that no `syncfs` has reported (`mount::durability::superblock`).
The prototype did that only as a node rejoined. It now follows the one list of losses, so it covers a crash and refused stores too.

A `syncfs` waits for the record, since one that came later would fail the next call as well.

## The cost

The alarm's file keeps the mount busy for a few milliseconds after a loss. A program with two old handles of the mount hears of the loss through each, as on a local disk.

## What it left

[A loss that comes to light during the remount](loss-during-remount-is-hidden.md). Such remounts are now refused.

## The tests

[`read-only-syncfs-hides-loss`](../../tests/bugs/lost/read-only-syncfs-hides-loss.py) has a fencing and a crash, and [`read-only-syncfs-hides-refused-store`](../../tests/bugs/lost/read-only-syncfs-hides-refused-store.py) a full store.
[`direct-remount-hides-loss`](../../tests/bugs/lost/direct-remount-hides-loss.py) has the case of `umount`. The first and the last lost closed files, which [are now committed](../closing-commits.md), so they lose new folders instead.
