+++
status = "fixed"
+++

# An old copy of an inode showed another file's data

## How it showed

A file was truncated, and another took its blocks. The disk then put the first one's inode back to a copy from before, and that file showed the other's data.

## The cause

An old copy of an inode has a good checksum, and nothing said how new it must be. [Only groups had witnesses](../a-witness-for-each-group.md).

## The fix

Each inode has a witness too: a sector of its own, in a second table after the inodes. It is needed only against claims to blocks that the file has given up. So it is written only once the file has shrunk,
which a flag records, and read only for a file that has blocks. An inode that is older than its witness gives `EIO`, and the log names it. `fsck` reports it, and a repair frees it and lists that as a loss.

A witness outlives its inode, and generations are drawn from only 23 bits. So that a later inode in the same sector is never condemned by it, the top 24 bits of an inode's version are drawn at random too, when the file gets its first block, and must match.

## The test

`tests/bugs/lost/old-inode-shows-other-file.py`, and `an_inode_from_before_its_file_gave_up_blocks_is_damaged` in `crates/format/tests/format/repairing.rs`.

## The cost

All by reading. Loading the inode of a file with blocks takes a second round trip to the disk, unless it came with its lock. Placing that of a file which has shrunk takes a second write beside the first, and
a write into preallocated space counts as shrinking. `fsck` reads one more sector for each file with blocks.

A volume of about 100 GiB or more has half as many inodes, one for 32 KiB. A smaller one keeps its inodes, and has 3% fewer data blocks, or 6% with large sectors. It is part of format 4.

## What is left

An inode that goes back is [still believed](silent-damage-is-believed.md) if all its blocks are still its own, or if the disk loses the witness's write too. The file then lacks its last changes, as when a block of its data goes back.

## Attempts to break it

**The fix made new data unreadable**, in 4 of 40 fresh seeds of `decay`. An old copy of an inode that had no blocks was believed, since it claims nothing. Once the file was written to, it had blocks and
was still older than its witness. So it gave `EIO`, even after a repair had called the volume clean, and a deleted one was never freed.

The top of the version was drawn when the inode was made. It is now drawn when a file that has never shrunk gets its first block, so the witness of the lost history no longer counts. An empty copy of a file that has
shrunk needs nothing, since its next write replaces the witness. This costs nothing more. The test is `a_file_that_went_back_to_being_empty_keeps_what_is_written_to_it_afterwards`, in `crates/format/tests/format/repairing.rs`.

About 800 fresh seeds of `files`, `mounts` and `repair`, which crash nodes and cut the power, gave no false verdict of a witness. A volume of 40 TB has room for about 1,200 million inodes, or 300 million with large sectors.

The drawing of the version at a file's first block was then checked by reading only. Nothing but the witness compares an inode's versions for order, so a version that falls is harmless. No way to lose data was found.
