+++
status = "open"
class = "lost-data"
issue = "**On a full volume, stores into a mapping's holes are dropped with no `SIGBUS`**. Call `fallocate` first."
scripts = ["mapped-store-lost-on-full-volume"]
+++

# On a full volume, stores into a mapping's holes are dropped with no `SIGBUS`

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

On a full volume, a job sizes a file with `ftruncate`, maps it, fills it, unmaps it and closes it, and ends with 0. It gets no SIGBUS, as it would on a local disk.
Its stores are dropped, and every reader gets zeros. Once there is room again, an `fsync` on another node gives 0. The control leaves room.
Right (P19, P25, P255, P48; P273 admits the loss, but promises ENOSPC from "the file's next msync or fsync"): SIGBUS, or the data, or at least a failed `fsync`.

## The cause

By reading: no room is set aside when a hole's page is made writable, and the loss is noted only on the node that had it (crates/mount/src/durability/losses.rs).

## What was tried

Nothing yet.

## The test

[`mapped-store-lost-on-full-volume`](../../tests/bugs/lost/mapped-store-lost-on-full-volume.py) is expected to fail.
