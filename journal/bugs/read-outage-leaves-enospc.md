+++
status = "fixed"
+++

# A passing failure of reads left a node giving `ENOSPC`

## How it showed

An independent tester of [the fix for unreadable sectors](unreadable-sector-stops-farm.md) found it, and that fix had caused it. The store's own disk failed all uncached reads for a moment.
A node that looked for room meanwhile gave `ENOSPC` from then on, with 1,639 MiB free.

## The cause

A read of the disk's first sector was taken for proof that the disk worked, but a cache answered it. So every group's header seemed to have a bad sector, and the node never tried those groups again.
[The ledger was misjudged](read-outage-makes-disk-look-old.md) for the same reason.

## The fix

An unreadable header is passed over only for one search, and at most 16 times in it. After that, the search gives the disk's error.

## The test

[`read-outage-leaves-enospc`](../../tests/bugs/wrong/read-outage-leaves-enospc.py) failed without the fix.

## The cost

Each search that meets such a header reads it again. By reading, a volume with fewer than about 16 groups that are not full can still give `ENOSPC` while the outage lasts.
