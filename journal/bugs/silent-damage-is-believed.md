+++
status = "fixed"
+++

# Damage that a SAN did not report was believed

## How it showed

If the disk changed a file's data and reported no error, the wrong bytes were read. If it put an inode's sector back to an older copy, the file had its old mode, owner or size again, unless it had [given up blocks since](old-inode-shows-other-file.md).

## The cause

File data had no checksums, and an old copy of a sector has a good one. Only a record that is written elsewhere can show that a sector is too old, and [only groups](../a-witness-for-each-group.md) and inodes that had shrunk had such a witness.

## What was tried

A witness for every inode was first built in two forms, 89611a9f and bb1ef3dd, and both were reverted (cf1de366). The first slowed calls and broke a repair, and the second missed small files.

## The fix

[Each block of data has a checksum](../checksums-of-data.md), and [each inode a witness](../a-witness-for-every-inode.md). Both cases give `EIO`. Those pages say what still passes.

By reading, a journal's last record is still taken for a torn write if [both its copies](rot-in-last-record.md) are damaged.

## The test

[`silent-damage-is-believed`](../../tests/bugs/lost/silent-damage-is-believed.py) writes both kinds of damage through the store, which plays a device that lies.
