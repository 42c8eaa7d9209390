+++
status = "open"
class = "false-errors"
issue = "**The file handle of a file that a crash undid can give `EIO` in place of `ESTALE`**, for up to 30 s. Try again."
no_test_yet = "It needs another node's new inode in the same sector, with its bitmap written in place before the inode is."
+++

# The handle of a file that a crash undid can give `EIO` for `ESTALE`

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [telling a rotten inode from a deleted one](rotten-inode-looks-deleted.md).

## The cause

A sector that is marked in use and holds no inode counts as damage, and the bitmap is read without its lock.

## What is left to try

Have the group's holder write in place first, as for [a wiped inode](wiped-young-inode-looks-deleted.md).
