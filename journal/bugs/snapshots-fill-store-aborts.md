+++
status = "open"
class = "hangs"
issue = "**The store aborts when snapshots fill its host**. Delete one, and start it again."
scripts = ["snapshots-fill-store-aborts"]
+++

# The store aborts when snapshots fill its host

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

The block store ends, and stays down, when a snapshot has let overwrites fill its host's file system.

The store is on XFS, as docs/backup.md asks. One snapshot is taken, and a program then overwrites a file in place. When the host is full the store aborts with
"failed while writing its log: No space left on device". Every node then gives EIO, for reads too, and deleting the snapshot does not end that.
Right: "If it fills, the farm waits until you delete one" (backup.md). Reads, leases and deletions go on (P53), and no daemon ends by itself (P89).

## The cause

By reading: the log's thread (crates/store/src/volume/log.rs, and `save_checkpoint`) calls `crash` at any failed write, since the ring was allocated in advance.
A reflink copy or a btrfs snapshot shares the ring, so each write to it needs a new block, and `Reserve::cover` does not cover it.
With CONTROL=1 no snapshot is taken, and another file fills the host.

## What was tried

Nothing yet.

## The test

[`snapshots-fill-store-aborts`](../../tests/bugs/stuck/snapshots-fill-store-aborts.py) is expected to fail.
