+++
status = "fixed"
+++

# The store aborts when snapshots fill its host

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

The block store ends, and stays down, when a snapshot has let overwrites fill its host's file system.

The store is on XFS, as docs/backup.md asks. One snapshot is taken, and a program then overwrites a file in place. When the host is full the store aborts with
"failed while writing its log: No space left on device". Every node then gives EIO, for reads too, and deleting the snapshot does not end that.
Right: "If it fills, the farm waits until you delete one" (backup.md). Reads, leases and deletions go on (P53), and no daemon ends by itself (P89).

## The cause

The log's thread (crates/store/src/volume/log.rs, and `save_checkpoint`) calls `crash` at any failed write, since the ring was allocated in advance.
A reflink copy or a btrfs snapshot shares the ring, so each write to it needs a new block, and `Reserve::cover` does not cover it.
With CONTROL=1 no snapshot is taken, and another file fills the host.

## The fix

1. The log's writes draw on the reserve, and then wait for room (`Log::insist`). They are whole, forced writes, so making one again is safe.
2. The store tells nodes that overwrites take room, on btrfs or while it has a snapshot. Those then spend the node's share, and get `ENOSPC` while the reserve is whole.

With the first alone the store lived, but the overwrite used up the reserve, and gave `EIO` after 25 s. On XFS a read on another node did too.
Marking the files NOCOW was not tried: it turns off btrfs's own repair from a mirror, and does nothing under a snapshot.

A failed *sync* of the store's files still ends it. XFS and btrfs refuse at the write, so that takes a host that is thin beneath its file system.

## The cost

Under a snapshot, an overwrite on a full host gives `ENOSPC`, as it does on XFS itself.

## The test

[`snapshots-fill-store-aborts`](../../tests/bugs/stuck/snapshots-fill-store-aborts.py) showed it on release 0.5.0, and passes now. It now also demands `ENOSPC`, a read meanwhile, and a write once there is room.
