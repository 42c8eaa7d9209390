+++
status = "fixed"
+++

# The block store served rot

## How it showed

One bit of a synced file's data was changed in the store's files, and another file's inode was put back to a copy from before a `chmod`. The file read wrong, and the old mode was back.

## The cause

File data has no checksums in the volume's format, and an old copy of a sector has a good one. The store passed on whatever its host gave it.

## The fix

The store [keeps a checksum for each sector](../checksums-in-the-store.md). [A SAN that lies is still believed](silent-damage-is-believed.md).

## The tests

[`store-serves-rot`](../../tests/bugs/lost/store-serves-rot.py) failed without the fix. [`rot-stops-repair`](../../tests/bugs/stuck/rot-stops-repair.py) and
[`rot-stops-recovery`](../../tests/bugs/stuck/rot-stops-recovery.py) check that the new errors do not stop what coped with rot before.
