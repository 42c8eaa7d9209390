+++
status = "open"
class = "lost-data"
issue = "**Overwrites under snapshots can fill a Ceph until every OSD aborts**, and none starts again. Delete snapshots before the pool fills."
scripts = ["ceph-overwrites-kill-every-osd"]
+++

# Overwrites under snapshots can fill a Ceph until every OSD aborts

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

A file is rewritten in place, at 30 MiB a second, with a `snapshot create` after each pass. No write gives ENOSPC or waits. The writes go on past Ceph's full ratio (95%) and its last guard (97%),
until all three OSDs abort with "ENOSPC from bluestore". They do not start again ("bluefs enospc"), so no synced file or snapshot can be read, and no snapshot can be deleted.
Right: a write is refused or a commit waits, nodes still read, and deleting a snapshot makes room (P223, docs/ceph.md). A full volume loses nothing that was confirmed (P52, P2).

## The cause

By reading: `Pool::enter` (crates/ceph/src/pool.rs) calls `rados_set_pool_full_try` for every request. An OSD then skips its fail-safe check, and refuses only a write that makes an object longer.
An overwrite of what a snapshot has is no longer, but takes new space. Glockworks does not refuse it either, since only new blocks spend a node's share (crates/fs/src/node/backing.rs).
With CONTROL=1 each snapshot is deleted before the next pass.

## What was tried

Nothing yet.

## The test

[`ceph-overwrites-kill-every-osd`](../../tests/bugs/lost/ceph-overwrites-kill-every-osd.py) is expected to fail.
