+++
status = "fixed"
+++

# A damaged group map, or an outage of reads, gave a false `ENOSPC`

## How it showed

`ENOSPC` with a damaged map on a used device, or in an outage of reads on a nearly full volume.

An independent reader of the journal and the documents found that it had no entry. It is told in [`damaged-map-on-used-disk`](damaged-map-on-used-disk.md), [`read-outage-leaves-enospc`](read-outage-leaves-enospc.md).
It takes several faults. The promises: P52, P54.

## The cause

A search passed over the groups that it could not judge, and then called the volume full. In an outage, a cached read of the first sector made the groups' headers look bad.

## The fix

If a damaged map has kept a node from a group, a call that finds no room gives that damage, and so `EIO`. A mapping's pages and the reserves keep `ENOSPC`, since they have ways round a full volume.
The read that tells an outage from a bad sector now [goes past the store's cache](write-on-rot-fences-its-node.md), so a search gives the disk's error.

## The cost

None without damage.

## The test

[`false-enospc-beside-damage`](../../tests/bugs/answers/false-enospc-beside-damage.py) shows the first case without the fix: 49 of 50 files gave `ENOSPC`. The outage on a nearly full volume has no test.
