+++
status = "fixed"
+++

# After a read-only remount, `syncfs` and `umount` hid a loss

## How it showed

An independent tester of [a fix](umount-hides-crash.md) found it. A node lost 20 files in a crash or a fencing. `mount -o remount,ro`, `sync -f` and `umount` then all succeeded.

## The cause

The kernel syncs at every remount, but drops the error. Once the mount is read-only, it answers `syncfs` without asking the node.

## The fix

`mount.glockworks` calls `syncfs` before it remounts a writable mount, whatever the new options. If that fails it still remounts, and then fails with the message that `umount` gives.

A program that makes the `mount` system call itself, as `mount -i` does, gets no such report, since the kernel has dropped it. Nor does a loss that comes between the sync and the remount. That was [fixed later](direct-remount-hides-loss.md).

## The test

[`remount-hides-loss`](../../tests/bugs/lost/remount-hides-loss.py) failed without the fix.

## The cost

One more `syncfs` for each remount, which waits like any other during an outage. No format or protocol has changed.
