+++
status = "fixed"
+++

# Deleting small files makes no room under a Ceph pool's quota

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

Frames of 256 KiB, in two passes that alternate, fill a pool's quota. One pass is deleted, and later the other. That makes no room: 30 s after the last deletion the volume is empty, and still gives ENOSPC.
Right: deleting makes room within about 10 s (P223), and at the least an empty volume takes about as much as it did before.

## The cause

A quota counts each object up to its end, and a discard shortens an object only if it reaches that end. `Reaper::discard` (crates/fs/src/calls/reaper/discards.rs) sends only the stretches of one batch,
never joined to the free space beside them, so objects that have become wholly free stay. `sweep_when_room_is_low` (sweep.rs) would remove them, but it runs once for each shortage, as the pool fills.
With CONTROL=1 the pool has no quota, and is given as little room by the OSDs' full ratio.

## The fix

During a shortage under a quota, a node sweeps each group in which it has freed blocks. The sweep discards whole runs of free space, which reach the objects' ends.

## The cost

A group is out of use for the length of each sweep. A group's header is never given back, and can keep most of an object. On the script's volume of 4 GiB, whose groups are tiny, the emptied volume took 133 MiB in place of 270.

## The test

[`ceph-quota-outlasts-deletion`](../../tests/bugs/stuck/ceph-quota-outlasts-deletion.py) showed it on release 0.5.0, and passes now. Its rare failure on 0.6.0 was [another bug](ceph-old-figures-refuse-write.md).
