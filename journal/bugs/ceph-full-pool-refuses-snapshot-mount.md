+++
status = "fixed"
+++

# On a full Ceph pool, a snapshot that was never opened cannot be mounted

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

When Ceph calls the pool full, a snapshot that has never been opened can be neither mounted nor checked: "the storage behind the disk is full". So its files cannot be backed up before it is deleted to make room.
Right: a snapshot mounts read-only (P231), and a full pool can still be read (P223, docs/ceph.md).

## The cause

`Reader::enrol` (crates/ceph/src/readers.rs) makes the object `glockworks.readers.ID` at the first opening, and a full pool refuses a new object. With CONTROL=1 the snapshot was checked once before the pool filled.

## The fix

`snapshot create` makes that object, and takes no snapshot if it cannot.

## The cost

A full pool refuses a new snapshot. One that release 0.5.0 or `rbd` made, and that was never opened, still needs room for its first mount.

## The test

[`ceph-full-pool-refuses-snapshot-mount`](../../tests/bugs/answers/ceph-full-pool-refuses-snapshot-mount.py) showed it on release 0.5.0, and passes now.
