+++
status = "fixed"
+++

# A raise that no node has seen is forgotten with etcd

## How it shows

It is what [the fix for a backup of etcd](etcd-backup-lowers-level.md) left, and was found by trying to break that. The level is raised while no node is mounted, and etcd is put back before any mounts. The farm started at level 14, against P252.
A backup from just before the raise did no harm when nodes were mounted, and then left cleanly.

## The cause

Only etcd knew of the raise. The disk shows that etcd has forgotten something only once a node has written a record in the ledger since.

## The fix

Each master [notes the level on its own disk](../noting-the-disks-marks.md), and raises any view that is lower before it admits anybody. The master that makes a raise notes it before it tells etcd, so no crash falls in between.
It waits 3 s at most for that, since a stalled disk of its own must not stop its fencings. Only if the masters' folders go back with etcd is the raise forgotten, and then nothing is left that ever knew of it.

The first idea was that `raise-level` should join for a moment, as `grow` does, and so leave a record. It would then need the disk, which a server on a SAN may lack.

## The test

[`idle-raise-is-forgotten`](../../tests/bugs/lost/idle-raise-is-forgotten.py) was expected to fail, and passes unchanged.
