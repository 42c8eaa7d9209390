+++
status = "fixed"
+++

# SQLite's WAL mode lets a second node in beside a reader who cannot write, and a crash then loses commits

## How it showed

An independent tester found it, on release 0.5.0. A viewer that could not write kept a database in WAL mode open on one node. The owner opened it on another, and was not refused.
It made five commits with `synchronous=FULL`, and that node crashed. All five were gone for good.

## The cause

The guard was part of the claim to write, which ends with the last writable handle. SQLite opens the index read-only for a user who may not write it. That lock then had no guard, yet kept the index from being rebuilt.

## The fix

The guard is a claim of its own, `Claim::Wal`. It lasts until the last handle that has asked for byte 128 is released, whatever its mode.

## The cost

A viewer that cannot write now keeps other nodes out too.

## The test

[`wal-viewer-lets-second-node-in`](../../tests/bugs/lost/wal-viewer-lets-second-node-in.py) fails without the fix.
