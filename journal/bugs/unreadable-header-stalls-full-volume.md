+++
status = "fixed"
+++

# With one unreadable group header, a full volume stalled a mapped file

## How it showed

An independent tester of [the fix for a passing failure of reads](read-outage-leaves-enospc.md) found it, and that fix had caused it.
On a full volume with a bad block under one group's header, a write just after a deletion gave `EIO`, and another node's read of a file with dirty pages gave `EIO` after 25 s.

## The cause

A search that had passed over such a header, and found no room, ended with the disk's error. That skipped the wait for the reaper, and the note that spares the next page the same search.

## The fix

Such a search now ends like any other that finds no room.

## The test

[`unreadable-header-stalls-full-volume`](../../tests/bugs/stuck/unreadable-header-stalls-full-volume.py) failed without the fix.

## The cost

The volume counts as full without that group, as it does with a damaged header.
