+++
topic = "disk"
+++

# Repairing a volume

fsck could name damage and do nothing about it. Worse, a rotten journal stopped recovery for good, and the
only way on was a backup.

## How the repair is made

Three ways were reasoned about. Only the last was built.

| Way | Against it |
|---|---|
| Fix each problem as the checker finds it | Nothing can be shown first, and a fix for one rule can break another |
| Put all the writes through the journals, as one commit | A repair can be larger than the journals, and committing many at once needs a protocol of its own |
| Derive everything again from the inodes, in memory; have fsck judge that; then write | Reads the metadata three times, and needs free blocks for new trees |

The third needs no list of problems and their cures, and the checker stays a separate witness: the two share
only the code that reads. It is safe to interrupt because an inode is one sector. A new tree goes to free
blocks and the inode switches to it, and all else can be derived again.

It rests on one fact of the format: a sector that passes for a live inode is one. A creation reaches the table
only once it is durable, and a freed inode is written before its bit is cleared. So a lost bitmap loses nothing.

A journal that is damaged in [both its halves](bugs/rot-in-last-record.md) is discarded whole, which loses up to 30 s of one node's changes. Replaying the records
before the bad one looked kinder, but a lost *forget* would lay an old tree node over a file's data. Salvage
block by block was not tried.

## What the tests found

- **Cutting the power after each request**, with three outcomes for unflushed sectors: the first version could
  write `lost+found` and not the root, and the next repair then put `lost+found` inside a new one. The root
  now goes first.
- **The simulator's volumes**, damaged and then used by real nodes (`glockworks-sim run repair`), found what
  hand-planted damage had not. I had assumed that the reserve leaves room on a full volume. Of the first 400
  seeds one had none, and as I fixed that, 3 of 500 and then 3 of 1,000 failed for other kinds of room. Now a
  wrong count is mended without a new tree, shared blocks become a hole, new trees go over old ones with a
  warning, and with no inode left the orphans go in the root.
- The same runs showed a hole in fsck: a file that counted directory entries passed, and could not be deleted.
- A node that dies before it is admitted leaves its key on the disk, so "no keys" is too strict a test for
  "unmounted". Hence `--fence-crashed`, which first watches the leases stand still.

A volume with no free block at all could still be refused. That has since been [mended](bugs/repair-of-full-volume.md), apart from [very large repairs](bugs/repair-outgrows-reserve.md).
