+++
status = "fixed"
+++

# Overwrites under snapshots can fill a Ceph until every OSD aborts

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

A file is rewritten in place, at 30 MiB a second, with a `snapshot create` after each pass. No write gives ENOSPC or waits. The writes go on past Ceph's full ratio (95%) and its last guard (97%),
until all three OSDs abort with "ENOSPC from bluestore". They do not start again ("bluefs enospc"), so no synced file or snapshot can be read, and no snapshot can be deleted.
Right: a write is refused or a commit waits, nodes still read, and deleting a snapshot makes room (P223, docs/ceph.md). A full volume loses nothing that was confirmed (P52, P2).

## The cause

`Pool::enter` (crates/ceph/src/pool.rs) calls `rados_set_pool_full_try` for every request. An OSD then skips its fail-safe check, and refuses only a write that makes an object longer.
An overwrite of what a snapshot has is no longer, but takes new space. Glockworks does not refuse it either, since only new blocks spend a node's share (crates/fs/src/node/backing.rs).
With CONTROL=1 each snapshot is deleted before the next pass.

## The fix

Two rules, of which the first needs no figures.

1. While the image has a snapshot, every write past the cluster's area goes through a second handle that has no such flag (`Link::needs_guard`). Ceph then holds it while the pool is full, as it does any client's. Leases, keys, the barrier and discards keep the flag, and take a bounded amount of room.
2. While there is a snapshot, an overwrite by `write` spends the node's share, so it gets `ENOSPC` while the reserve is whole. Stores to mappings have been accepted already, and wait by the first rule.

| Option | Why not |
|---|---|
| Guard every write but the leases | With no snapshot, a pool that others had filled would stop deletions and replays, which take no room there. An existing test demands those |
| Refuse in the handle once the sample shows under half of the reserve | The sample is seconds old, and stands still while Ceph's manager is down |
| Open the guarded handle with the other | Its watch is a write, so by our reading no node could join a full pool |

By reading, one gap is left. With no snapshot and the manager down, writes into holes within an object's length pass a full pool, until the node's first write that lengthens one.

## The cost

Under a snapshot, an overwrite on a nearly full pool gives `ENOSPC`. On a pool that is wholly full, every commit and replay waits until a snapshot is deleted. Each node has a second watch on the image.

## The test

[`ceph-overwrites-kill-every-osd`](../../tests/bugs/lost/ceph-overwrites-kill-every-osd.py) showed it on release 0.5.0, and passes now. It now also demands that deleting the snapshots mends it. [`ceph-stores-pass-full-ratio`](../../tests/bugs/lost/ceph-stores-pass-full-ratio.py) tests the first rule alone.
