+++
status = "fixed"
+++

# Stores to a mapping under a snapshot stopped their node's commits

## How it shows

The store is on XFS and has one snapshot. A program rewrites a file of 330 MiB through a mapping, with an `msync` after each mebibyte. Nobody gets `ENOSPC`. The node logs `a commit waits for room`, and the `msync` gives `EIO` after 25 s.
Another node's read of that file waited for 18 s in one run, and gave `EIO` in another.

It showed in 3 runs of 3, and in none of 2 with `pwrite`. In release 0.5.0 the store aborts instead.

It was found by an independent tester of the fix for [a store that snapshots fill](snapshots-fill-store-aborts.md).

## The promise

P53: reads go on when the store's own disk fills. `docs/backup.md`: "If it fills, writes give `ENOSPC` until you delete one." Only `docs/ceph.md` makes an exception for mappings.

## The cause

`write_segment` (`crates/fs/src/volume/contents.rs`) charges an overwrite only if `segment.may_grow`, which a page that is written back lacks. So nothing bounds what stores take. They use up the part of the reserve that long writes may have, and the node's commit then waits with the file's lock held.

## What was tried

db415d35 charged written-back pages too, and refused them as P273 says. In one run the `msync` gave `ENOSPC` after 1.7 s, and the other node's reads took no time.

It was taken out again, because it turns this hang into lost data. Stores that now wait, and land once a snapshot is deleted, would be dropped with no `SIGBUS`, so a job that does not sync would end with 0.
On Ceph P223 promises that they wait, though `ceph-stores-pass-full-ratio` still passed in one run.

## The fix

While overwrites take room, each page is [promised its room in the store](../promising-room.md) before it is writable, or its fault gives `SIGBUS`. Writebacks are still not charged, so none is dropped. This holds from level 17.
A fault does not say whether it is a store, so on a full store with a snapshot a reader through a writable mapping gets `SIGBUS` too. Pages that were cached before the store filled [can still wait](store-that-fills-later-loses-stores.md).

A task has no more events: a node goes by the store's last word, less what it has written since.

## The test

[`stores-under-snapshot-stop-node`](../../tests/bugs/stuck/stores-under-snapshot-stop-node.py). Its mapper is now a child, which may get `SIGBUS`, and all that it synced is read back from another node. `EIO` anywhere still shows the bug.

A second model read the fix and ran its script again, as it [attacked promised room](../promising-room.md#a-second-models-attack). It wrote no load for this bug alone.
