+++
status = "fixed"
+++

# A read-only remount that bypasses the helper hides a loss from `syncfs`

## How it shows

`syncfs` succeeds after a loss if the mount was made read-only without `mount.glockworks`, as by `mount -i`. So did `umount`.

The developer who [fixed this for the helper](remount-hides-loss.md) found what was left. By reading, a loss that comes between the helper's sync and its remount is hidden from `syncfs` too.

## The cause

Linux drops the result of the sync that it makes for a remount, and passes no `syncfs` of a read-only mount on, for any file system.

## What was tried

The helper makes a `syncfs` of its own first.

`umount` is cured. A remount's sync no longer uses up the error, so the node's mark in `/run/glockworks` stays set, and the helper reads that for a read-only mount.

`syncfs` never reaches the daemon, but by reading it still reports a failed writeback. So [the alarm of old kernels](../a-bell-for-sync.md#failing) could be sounded at each loss, on every kernel.
It cannot wait for the remount, which by then admits no writer. And its open file would make an unmount or a remount busy meanwhile, and it cannot be taken back. That was not built.

## The test

[`read-only-syncfs-hides-loss`](../../tests/bugs/lost/read-only-syncfs-hides-loss.py) is expected to fail. [`direct-remount-hides-loss`](../../tests/bugs/lost/direct-remount-hides-loss.py) has the case of `umount`.
