+++
status = "fixed"
+++

# A disk goes back by more than the manual's 5 s

## How it shows

[An independent attack](../attacking-notes-and-splices.md) found it. The manual gave 1.5 s, or 5 s at worst, with no other condition.

1. On one node, write a counter to a file and `fsync` it, ten times a second.
2. Kill all three masters, and copy the store's folder with the store paused. The syncs go on succeeding.
3. After 20 s kill everything, put the copy back with `cp -aT`, and start everything.

The counter read 70, where 269 had been synced, and nothing was logged as a refusal (two runs of two). On a device, 150 syncs over 15 s were gone (one run). With the masters left running, both disks were refused.

It also shows if the masters did note it, but come late. Pause etcd in place of step 2's kill, and crash after 10 s. Delete `master-0.notes`, and start only that master with etcd, the store and the node.
The node mounted the copy after 7 s, and confirmed a new sync there. It ended when the other masters started. The right disk was then refused too, and it does lack that sync. With etcd running, a copy that was 2.5 s old did the same in two runs of three.

## The cause

Both bounds rest on the masters: they write the notes, and they alone tell etcd. But a node that has its locks synced without them.
A joining node [waits only 3 s](../noting-the-disks-marks.md#wrong-guesses) for a master that is away, since one is promised to be enough.

## The fix

Its finder took it for a limit. A second model found that the argument does not hold: the two histories are alike only if syncs must succeed while the masters are away.
[Each sync on the block store waits for the masters' notes](../noting-the-disks-marks.md#syncs-that-wait), from level 17. With no master it waits, and fails after 25 s. Nobody joins on a restarted store before most masters have been heard. That entry has the cost.
It stays open [on a device and on Ceph](device-goes-back-while-masters-away.md).

## The test

[`unnoted-disk-goes-back-far`](../../tests/bugs/lost/unnoted-disk-goes-back-far.py) tries `fsync`, `msync`, `syncfs` and `O_DSYNC`. `sim/scripts/noted_syncs` has the late masters. [`sync-waits-for-a-master`](../../tests/bugs/stuck/sync-waits-for-a-master.py) and [`bad-disk-of-master-stops-syncs`](../../tests/bugs/stuck/bad-disk-of-master-stops-syncs.py) hold what must go on working.

A second model [attacked the fix](../noting-the-disks-marks.md#a-second-models-attack) with crashes of everything, stops and upgrades.
