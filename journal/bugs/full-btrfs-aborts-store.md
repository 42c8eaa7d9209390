+++
status = "fixed"
+++

# The store aborts when its btrfs fills

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

The block store ends when its host's btrfs is full, with no snapshot. docs/backup.md advises btrfs for a large volume.

A program writes a new file until it gets ENOSPC, and then overwrites an older one. The store aborts with "failed while writing its log: No space left on device", and every node gives EIO.
Right: writers get ENOSPC, and "reads, overwrites, deletions, leases and fencing go on, and deleting makes room" (P53). No daemon ends by itself (P89).

## The cause

The log's thread (crates/store/src/volume/log.rs) calls `crash` at any failed write, since the ring was allocated in advance. btrfs needs new blocks for
every overwrite, the store does not mark its files NOCOW, and `Reserve::cover` does not cover the ring.
With CONTROL=1 the host's file system is XFS.

## The fix

As for [snapshots that fill the host](snapshots-fill-store-aborts.md).

## The cost

On a full btrfs an overwrite gives `ENOSPC`, as it does on btrfs itself. P53 had said that overwrites go on.

## The test

[`full-btrfs-aborts-store`](../../tests/bugs/stuck/full-btrfs-aborts-store.py) showed it on release 0.5.0, and passes now.
