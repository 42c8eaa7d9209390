+++
status = "open"
class = "wrong-data"
issue = "**An inode that the disk silently zeroes within 30 s of its creation can look deleted** until then. Rot that the block store or Ceph can see does not do that."
races = ["wiped-young-inode-looks-deleted"]
+++

# A new inode that the disk wipes can look deleted

## How it shows

It is what is left of [a rotten inode that looked deleted](rotten-inode-looks-deleted.md), and was found while that was fixed. A directory that a program is in lists as empty, with no error.

## The cause

Only the bitmap tells a wiped inode from a sector that was never used. It is read without its lock, and its copy in place can be 30 s old.

## What was tried

If each inode's witness is written with it, that shows that the inode was made, whatever the bitmap says. With 89611a9f the script gave `EIO`, in its one run.
That and a cheaper form were [reverted, with work left to do](silent-damage-is-believed.md#what-was-tried).

## What is left to try

Finish that. Or have the group's holder write the bitmap in place before a free bit is believed. The reader cannot simply take that lock, since it may hold another group's.

## The test

[`wiped-young-inode-looks-deleted`](../../tests/bugs/wrong/wiped-young-inode-looks-deleted.py) shows it unless the bitmap happens to be in place already.
