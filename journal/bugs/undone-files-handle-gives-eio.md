+++
status = "open"
class = "false-errors"
issue = "**The file handle of a file that a crash undid can give `EIO` in place of `ESTALE`**, for up to 30 s. A fenced node that has such a file open can log `damaged metadata` though the volume is sound. Try again."
no_test_yet = "It needs another node's new inode in the same sector, with its bitmap written in place before the inode is."
+++

# The handle of a file that a crash undid can give `EIO` for `ESTALE`

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [telling a rotten inode from a deleted one](rotten-inode-looks-deleted.md).

[The recorder](../promise-checks.md#at-ed48f36f) has since met it once, with plain descriptors, in `run GLOCKWORKS 607 25 --work file,log,quiet --faults freeze,cut_node,hiccups --without ring,fionread,pinned,punch,directory,program`.
A node made a file, kept it open, and was cut off before the commit. Another node made a file in the same sector, 0.6 s before the first had joined again.
That one then logged ``damaged metadata; unmount and run `glockworks fsck` `` six times, for a `wrong magic number`. `fsck` was clean.
Four tries to steer another node's new files into such a sector hit none.

## The cause

A sector that is marked in use and holds no inode counts as damage, and the bitmap is read without its lock.

## What is left to try

Have the group's holder write in place first, as for [a wiped inode](wiped-young-inode-looks-deleted.md).
