+++
status = "fixed"
+++

# One block that the disk could not read stopped every recovery

## How it showed

An independent tester of the core found it, by making the store's reads of one block of 4 KiB fail. None of these blocks held anything that was needed.

| The block | What followed |
|---|---|
| The unused end of a journal's second half | After that node's crash its replay failed for ever, and its files gave `EIO` |
| The ledger's records of slots that were never used | The same |
| The header of a group that was never used | 49 of 60 writes gave `EIO` on a volume that was nearly empty |

## The cause

The copies and checksums helped only if a bad sector could be read, with wrong bytes. A real one usually gives an error, which fails the whole of a large read. Every such error was passed up as a failure of the disk.

## The fix

`bad_sectors` in the disk's crate reads a range that has failed again, in smaller and smaller pieces. A sector counts as bad only if it fails by itself just after the disk's first sector has been read, and only up to 64 KiB in one read.

- A journal's other half stands in for a bad sector. If both halves are bad in the same place, the replay still fails, and never takes that for the journal's end.
- Up to one block of the ledger's records counts as damaged.
- A group whose header has a bad sector is passed over. At first that was for good, which [was a bug](read-outage-leaves-enospc.md).

[Other unreadable blocks](unreadable-block-stops-repair.md) still give errors.

## The tests

[`unreadable-journal-stops-recovery`](../../tests/bugs/stuck/unreadable-journal-stops-recovery.py), [`unreadable-ledger-stops-recovery`](../../tests/bugs/stuck/unreadable-ledger-stops-recovery.py)
and [`unreadable-header-fails-writes`](../../tests/bugs/stuck/unreadable-header-fails-writes.py) each failed without the fix. With it, the crashed node's file was read after 2.1 s, and no write failed.

## The cost

None while reads succeed. A read that fails is followed by up to a few dozen more for each bad sector.
