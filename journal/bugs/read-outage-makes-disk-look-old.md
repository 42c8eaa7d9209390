+++
status = "fixed"
+++

# A passing failure of reads made a healthy node call the right disk old

## How it showed

An independent tester of [the fix for unreadable sectors](unreadable-sector-stops-farm.md) found it, and that fix had caused it.
For 8 s the store's own disk could read only its first block, and a node died meanwhile. The other node refused the disk as old, and ended.

## The cause

All of the ledger and of its copies were taken for bad sectors, and so for damaged records, which have no serial.

## The fix

Only one block of the ledger is taken for damaged in one read, and its copies never are. Anything more is the disk's error, and the recovery is tried again.

## The test

[`read-outage-makes-disk-look-old`](../../tests/bugs/stuck/read-outage-makes-disk-look-old.py) failed without the fix.

## The cost

Two bad blocks among the ledger's records [still block a recovery](unreadable-block-stops-repair.md).
