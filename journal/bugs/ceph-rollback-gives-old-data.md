+++
status = "fixed"
+++

# After `rbd snap rollback`, nodes read old data until their next renewal

## How it shows

Nodes read old data until their next renewal.

An independent reader of the journal and the documents found that it had no entry.
It takes a disk that lies. The promises: P3, P83.

## The cause

A node looked for its last renewal only before the next one. The check after each read, which a SAN has, had been turned off for Ceph to save its cost.

## The fix

Ceph has that check too, and the switch is gone. Ceph rolls an image back from its first object on, so the leases go back before any file does.

## The cost

By reading, each read from Ceph takes a second round trip, for two sectors. So it also waits while the OSD that has those is away, as the lease does. It was not measured at the time, and turned out to be two thirds of all reads. Most reads now [carry their own proof](../ceph-by-the-object.md).

A rollback that falls between a renewal's check and its write, or whose first objects lag behind a file's, is [a device that goes back unnoticed](device-goes-back-unnoticed.md).

## The test

[`ceph-rollback-gives-old-data`](../../tests/bugs/wrong/ceph-rollback-gives-old-data.py) showed it in its one run before the fix.
Checksums of data now stop that read too, so [`ceph-quick-rollback-gives-old-data`](../../tests/bugs/wrong/ceph-quick-rollback-gives-old-data.py) uses two blocks with the same sum.
