# A file shows or overwrites another file's data

**This bug is open.**

## How it shows

A file shows or overwrites another file's data if the disk puts its inode back to an older copy. Run `fsck` after any fault of the array.

## The cause

An old copy of an inode has a good checksum, and nothing says how new it must be. Its extents may be another file's by now. ext4, XFS and GFS2 believe such an inode too.

The background is in [A witness for each group](a-witness-for-each-group.md).

## What was tried

Five ways to catch it were weighed, and none was built. A witness for each inode would work, for one more write and read and a new format.

## The test

[`old-inode-shows-other-file`](../tests/bugs/lost/old-inode-shows-other-file.py) is expected to fail.
