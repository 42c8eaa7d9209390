+++
status = "fixed"
+++

# A file that only a watch kept in the kernel missed its new owner and list

No release had it. It came with [telling only those who know](../telling-only-those-who-know.md).

## How it showed

A node had an inotify watch on a file, had lost the file's lock, and had since evicted many others. Another node changed the file's owner and its access list.
The first then opened it by its handle, with `O_PATH`. The new owner's `chmod` gave `EPERM`, and `getxattr` showed the old list.

## The cause

A file was taken to be forgotten once it was not in use. But a watch does not count as a use, so that it keeps no space from coming back, and it does keep the inode.
The open lock was given up, and once that had been evicted nothing said that the kernel knew the file. A name would have needed a lookup, but a handle finds the inode without one.

## The fix

Such a file takes the acquaintance lock, before its open lock is given up or its own lock leaves.

## The test

[`watched-file-keeps-old-owner`](../../tests/bugs/wrong/watched-file-keeps-old-owner.py). It shows both symptoms without the fix, and neither on 04b9ae2b.
