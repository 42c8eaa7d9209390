+++
status = "open"
class = "lost-data"
grave = true
issue = "**On a SAN, damage that the device does not report is believed** if it changes a file's data, or puts an inode back to an older copy. Use an array that keeps checksums, or the block store, which does."
races = ["silent-damage-is-believed"]
+++

# Damage that a SAN does not report is believed

## How it shows

If the disk changes a file's data and reports no error, the wrong bytes are read. If it puts an inode's sector back to an older copy, the file has its old mode, owner or size again, unless it has [given up blocks since](old-inode-shows-other-file.md).
By reading, a journal's last record is taken for a torn write if [both its copies](rot-in-last-record.md) are damaged, and what it confirmed is lost.

## The cause

File data has no checksums, and an old copy of a sector has a good one. Only a record that is written elsewhere can show that a sector is too old, and [only groups](../a-witness-for-each-group.md) and inodes that have shrunk have such a witness.

## What was tried

Witnesses were built for those two cases, in which damage to one file would show or destroy another's data. The rest needs a disk that breaks its own promises.

**A witness for every inode was built in two forms, and both were reverted** (cf1de366). It needs no new format, since each inode has a sector for one already.

| Trial | The script | The simulator's 234 stories and 13 tests of files |
|---|---|---|
| 89611a9f: written with every live inode, and read at every load | The old inode gives `EIO`. The changed data is still believed | Two failed. Beside a slightly delayed node, 55 of 274 calls were slow, where under a sixth may be. And a repair was refused, since an inode that it made was older than its witness |
| bb1ef3dd: written likewise, but read only for a file with blocks, or a sector that holds no inode | Not run. By reading, its small file's old inode is believed again | All passed |

The second is worth finishing, and would also end [a wiped inode that looks deleted](wiped-young-inode-looks-deleted.md). It doubles the writes of inodes in place, and two things were left undone.
A new inode's witness takes room on a thin disk, which nothing counts. And if a power cut lets a witness land without its inode, a repair that must discard that journal frees the file, which today befalls only one that has shrunk.

Nothing was built for data, which needs a checksum for each block. Data is overwritten in place, so it would have to go through the journal or be copied on write to stay in step with its checksum. That is a new format.

The block store [keeps checksums of its own](../checksums-in-the-store.md), so there both cases [give `EIO`](store-serves-rot.md).

## The test

[`silent-damage-is-believed`](../../tests/bugs/lost/silent-damage-is-believed.py) is expected to fail. It shows the first two cases. It used to edit the store's files, and now writes the same damage through the store, which plays a device that lies.
