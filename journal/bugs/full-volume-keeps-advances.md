+++
status = "open"
class = "false-errors"
issue = "**On a full volume, a store to a hot sparse file can make up to 16 MiB of lent blocks permanent.** They count as used, and read as zeros. Punch the file's holes, or copy it and delete the original."
scripts = ["full-volume-keeps-advances"]
+++

# A full volume turns advances into data

Found while [testing the tiles](../testing-the-tiles.md).

A write into an unwritten extent splits it. With no room for that, [the host fills the whole extent with zeros](../../crates/fs/src/volume/unwritten.rs) and marks it as written.
An [advance](../one-call-for-a-fault.md) is such an extent, and only unwritten blocks go back. So the file keeps them just when room is shortest.

It needs a volume that fills before the advances have gone back, which takes about 10 s.
[`full-volume-keeps-advances`](../../tests/bugs/wrong/full-volume-keeps-advances.py) stores to 1 MiB of pages, and the file keeps about 14 MiB. With room it keeps 1 MiB. Every store is kept either way.

It is left to try to let such a split use the reserve, as the return of an advance does.
