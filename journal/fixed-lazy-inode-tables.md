+++
topic = "disk"
+++

# Fixed inode tables that are never initialised

## The problem

Formatting 40 TB must take seconds. A node must find an inode from its id without asking anyone. And fsck must
find 30 million inodes, named or not, within 10 minutes and 4 GiB.

## Options

Only the last was built.

- **An inode in any block**, as in GFS2. No limit on their number, but an empty file costs 4 KiB.
- **Chunks of inodes, allocated as needed.** No space set aside, but it needs an index of chunks, and a stale id may
  point into what is now file data, where a user could have put something that looks like an inode.
- **A fixed table in each group, never initialised.** An id is a sector number and a generation, and that sector
  can only ever hold an inode. Only ids that were once handed out are read, and the volume id in each header
  disowns whatever an earlier volume left. It sets aside 3.1% of the disk, and limits a volume to an inode for each
  16 KiB. Groups of the largest size have since been given half as many, which makes 1.3 billion on 40 TiB.

Group headers are written on first use too. "All zeros means unused" would have been simplest, but then a wiped
header would hand out its group's blocks a second time. So a small map says which headers exist.

The first draft kept the next generation in the group's header. It was taken out before anything used it; the
file system chooses generations.

## Figures

At b17f6ac, on 40 TiB, on a shared machine. The volume for fsck had 1,000 files in each directory and one extent of
1.25 MiB in each file, so that 30 million files nearly fill it.

| | |
|---|---|
| Formatting, through the block store | 18 to 39 ms; 1.1 MiB in 1,030 requests |
| fsck of 30 million files in 405,406 groups, from a file in memory | 32 s (twice), 1.8 GiB at the peak |
| Its reads | 1.7 million, 19 GiB |
| fsck of 3 million files through the block store, from its page cache, no TLS | 4.6 s, 4.9 s |

No cold disk was measured. By arithmetic, most of fsck's memory is its copy of the block bitmaps (1.2 GiB when all
groups are in use) and 24 bytes an inode (0.7 GiB). A list of extents would be smaller here, but has no bound on a
fragmented volume. The price of the bitmap is that fsck names only the second owner of a shared block.
