+++
status = "fixed"
+++

# A new inode that the disk wiped could look deleted

## How it showed

It was what was left of [a rotten inode that looked deleted](rotten-inode-looks-deleted.md). A directory that a program was in listed as empty, with no error.

## The cause

Only the bitmap told a wiped inode from a sector that was never used. It is read without its lock, and its copy in place can be 30 s old.

## The fix

[Each inode has a witness](../a-witness-for-every-inode.md), which shows that it was made, whatever the bitmap says.
The other way was to have the group's holder write the bitmap in place before a free bit is believed. The reader cannot simply take that lock, since it may hold another group's.

## The test

[`wiped-young-inode-looks-deleted`](../../tests/bugs/wrong/wiped-young-inode-looks-deleted.py) showed it unless the bitmap happened to be in place already. It now gives `EIO`.
