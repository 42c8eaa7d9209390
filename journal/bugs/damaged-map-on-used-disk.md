+++
status = "fixed"
+++

# A damaged group map still gave `ENOSPC` on a disk that had been formatted before

## How it showed

An independent tester of [the fix for a damaged map](damaged-map-gives-enospc.md) found it. After `format --force` and one flipped bit, 49 of 50 files gave `ENOSPC`.

## The cause

Without the map, only a blank header was taken to show a new group, and these groups had the old volume's headers.

## The fix

A header with a sound checksum and another volume's id counts as new too.

## The test

[`damaged-map-on-used-disk`](../../tests/bugs/wrong/damaged-map-on-used-disk.py) failed without the fix.

## The cost

None. By reading, a device that held some other file system can still give `ENOSPC` while its map is damaged.
