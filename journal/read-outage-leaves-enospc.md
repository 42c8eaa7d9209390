# A passing failure of reads left a node giving `ENOSPC`

## How it showed

An independent tester of [the fix for unreadable sectors](unreadable-sector-stops-farm.md) found it, and that fix had caused it. The store's own disk failed all uncached reads for a moment.
A node that looked for room meanwhile gave `ENOSPC` from then on, with 1,639 MiB free.

## The cause

A read of the disk's first sector was taken for proof that the disk worked, but a cache answered it. So every group's header seemed to have a bad sector, and the node never tried those groups again.
By reading, all of a small ledger could likewise have been taken for damaged.

## The fix

An unreadable header is passed over only for one search, and at most 16 times in it. If that search finds no room, it gives the disk's error.
Only one block of the ledger is taken for damaged in one read, and its copies never are.

## The test

[`read-outage-leaves-enospc`](../tests/bugs/wrong/read-outage-leaves-enospc.py) failed without the fix. The ledger's limit has no test.

## The cost

Each search that meets such a header reads it again. By reading, a full volume that has one gives `EIO` in place of `ENOSPC`.
