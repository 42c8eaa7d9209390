+++
status = "open"
class = "wrong-data"
issue = "**A backup of etcd can undo `raise-level`** if no master is running when it is restored, and no node was mounted for more than a moment after it was taken. The old level's stale reads come back. After a restore, run `glockworks raise-level` if `status` asks for it."
races = ["idle-raise-is-forgotten"]
+++

# A raise that no node has seen is forgotten with etcd

## How it shows

It is what [the fix for a backup of etcd](etcd-backup-lowers-level.md) leaves, and was found by trying to break that. The level is raised while no node is mounted, and etcd is put back before any mounts. The farm starts at level 14, against P252.
A backup from just before the raise did no harm when nodes were mounted, and then left cleanly.

## The cause

Only etcd knew of the raise. The disk shows that etcd has forgotten something only once a node has written a record in the ledger since.

## What is left to try

`raise-level` could join for a moment, as `grow` does, and so leave a record. It would then need the disk, which a server on a SAN may lack. Nothing was tried.

## The test

[`idle-raise-is-forgotten`](../../tests/bugs/lost/idle-raise-is-forgotten.py).
