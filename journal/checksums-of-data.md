+++
topic = "disk"
about = "where a block's sum lies, and why no crash or race looks like damage"
+++

# Checksums of data

A SAN that changed a file's bytes [was believed](bugs/silent-damage-is-believed.md), and so was [a store whose sector went back with its checksum](bugs/store-misses-paired-rot.md).
Only a sum that is written elsewhere catches both. ext4 and XFS believed a changed byte in the same trial, and btrfs gave `EIO`.

## Where the sums lie

| Option | Why not |
|---|---|
| Demand a device with T10 protection | Its sum lies beside the sector, so an old sector passes. Reasoned |
| Put the block store before the SAN | That gives up the shared disk |
| A table for each group, by address | The group's lock is another node's, so each write and read would need it. Reasoned |
| **Items in the file's own tree** | Chosen. The file's lock covers them, they commit with its extents, and a reader of a hot file gets them in the answer that it asks for anyway |

An item has 64 sums, so that a file of 256 KiB with few extents keeps them in its inode. The first prototype had 32.
A sum takes the bytes past the size for zeros. So an append leaves the old sum true, and is committed as before. The price is that a truncate within a block must read that block.

## Crashes

Data is overwritten in place, and the block and its sum cannot change together. A prototype was killed just as an overwrite landed:

| Design | Crashes that looked like rot | |
|---|---|---|
| Data, and then the record, as before | 1 of 12 | |
| The record carries each block, and is written first | 0 of 48, but **3 of 12** where one write outgrew the journal | A rewrite costs three writes |
| The same, with long writes cut into transactions | Not built | Other readers would see half a write, and its second half could fail by itself |
| Copy on write | Not built | An overwrite could fail on a full volume, and files that are rewritten would fragment |
| An old and a new sum for each block | Not built | A block of eight sectors can be torn, and then matches neither |
| Withdraw the old sums by a record, then the data, then the new sums | None | One small record more, at any size. A crash leaves those blocks with no sum |
| **Carry a few, and withdraw for more** | None | Chosen. Short overwrites, as of tiles and databases, never lose a sum. Long ones are written once |

The withdrawal is made by the committer, from the last sealed image of each leaf, with the chosen sums zeroed where they lie. So it needs no room and no transaction, and no caller waits for a second commit.
It is also the protocol that a writer would need in order to write to the disk itself, and give the host only its sums.

The prototype decided what to hold back by the extent's state, and by a flag for appends. That misses a range that is zeroed and then written in one commit: the extent is unwritten in memory, and written on the disk.
The rule is now the sum itself: a block is held back if its new bytes would fail the sum that it had. Zeroing therefore leaves sums in place.

## Races

A disk may do a later write before an earlier read. The prototype asked for the layout again after a mismatch, and called it damage if that was the same. A page that goes from A to B and back has the same layout, so that is wrong.
Now the reader asks the file's host, which may be itself, for a second look. The host's overwrites wait for that read, so its verdict is exact. Ordinary reads hold nothing up.

A reader of a hot file used to skip the host's answer if it had foreseen that all its pages had blocks. Sums change, so it now always asks, beside its read of the disk.

## Room

A write into space that `fallocate` or a loan has set aside must work on a full volume, and its sums may need a leaf.

| Option | Why not |
|---|---|
| `fallocate` writes empty sums | A terabyte would write a gigabyte of leaves, where it now writes a few bitmaps. Reasoned |
| `fallocate` gives the file spare blocks for leaves | A new kind of item that owns blocks, which truncates, fsck and repairs must all know, and which nothing would give back |
| **They draw on half of each group's reserve** | Chosen. That is 1/1024 of the volume, and sums take 1/960 of their data. Deletions keep the other half |

If that runs out, the write goes on without a sum, the log says so, and a scrub adds it later. That takes nine tenths of the volume to be set aside and still unwritten when it fills, or very many small files.
The same way out is needed in any design, for the files of earlier releases.

## Repairs

The prototype's report advised dropping the sums of each file that a repair mends. But a file that has been given another's blocks would then be read as sound. So a repair keeps every sum, and the simulator's check that a repaired volume works now allows that one error.

## Scrubs

A step runs where the file's writes are made, so it needs no locks on pages. It is asked for through an extended attribute, since that needs no open file and no new request.
A sum is filled in only if the page still has the same block, length and lack of a sum, and the node has made no write without sums since the read.

## The cost

These are counts on the block store, with four nodes, from three alternated runs of release 0.6.0 and of this change. The main job ran for 8 s at 60 tasks a second, on a cold library of 512 textures.
The second build also had the commit at each `close`. It was a `quick` build, so times cannot be compared. The prototype, in one release build with a switch, took about 4% more processor time, which was within its noise.

| | 0.6.0 | With sums |
|---|---|---|
| Main job, for each task: requests that write | 9.8, 9.1, 9.1 | 9.4, 9.9, 9.5 |
| The same: KiB written | 132, 124, 123 | 127, 138, 144 |
| The same: reads | 7.3, 7.1, 7.1 | 8.7, 8.8, 8.6 |
| The same: calls to hosts | 14.2, 13.3, 13.4 | 14.5, 14.8, 14.1 |
| Writing a new file of 256 MiB: requests that write | 351, 369, 358 | 358, 362, 361 |
| Writing it again in place | 386, 385, 385 | 438, 436, 438 |
| Reading it on another node: reads | 343, 286, 557 | 496, 473, 403 |

**A wrong guess:** the textures were meant to keep their sums in their inodes. One that `dd` writes does, up to 300 KiB. But 439 of the job's 512 have a leaf, which each node reads once, and that is probably most of the extra reads.
They are written in four pieces beside other writers, and an inode has room for only three extents beside 64 sums. That was the cause, and [windows](windows-for-growing-files.md) end it.

With the holding back of overwrites, the dropping of sums and their share of the reserve all taken out, five of the six stories in `sim/tests/scripts/sums.rs` fail. The sixth is about rot.
