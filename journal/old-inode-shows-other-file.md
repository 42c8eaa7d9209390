# An old copy of an inode showed another file's data

## How it showed

A file was truncated, and another took its blocks. The disk then put the first one's inode back to a copy from before, and that file showed the other's data.

## The cause

An old copy of an inode has a good checksum, and nothing said how new it must be. [Only groups had witnesses](a-witness-for-each-group.md).

## The fix

Each inode has a witness too: a sector of its own, in a second table after the inodes. It is needed only against claims to blocks that the file has given up. So it is written only once the file has shrunk,
which a flag records, and read only for a file that has blocks. An inode that is older than its witness gives `EIO`, and the log names it. `fsck` reports it, and a repair frees it and lists that as a loss.

A witness outlives its inode, and generations are drawn from only 23 bits. So that a later inode in the same sector is never condemned by it, the top 24 bits of an inode's version are drawn at random too, and must match.

## The test

`tests/bugs/lost/old-inode-shows-other-file.py`, and `an_inode_from_before_its_file_gave_up_blocks_is_damaged` in `crates/format/tests/format/repairing.rs`.

## The cost

All by reading. Loading the inode of a file with blocks takes a second round trip to the disk, unless it came with its lock. Placing that of a file which has shrunk takes a second write beside the first, and
a write into preallocated space counts as shrinking. `fsck` reads one more sector for each file with blocks.

A volume of about 100 GiB or more has half as many inodes, one for 32 KiB. A smaller one keeps its inodes, and has 3% fewer data blocks, or 6% with large sectors. It is part of format 4.

## What is left

An inode that goes back is still believed if all its blocks are still its own, or if the disk loses the witness's write too. The file then lacks its last changes, as when a block of its data goes back.
