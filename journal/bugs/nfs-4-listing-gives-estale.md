+++
status = "open"
class = "false-errors"
issue = "**A program that lists a folder by NFS 4 through libnfs gets an error if a name goes meanwhile.** Use version 3, or Linux's own client."
scripts = ["nfs-4-listing-gives-estale"]
+++

# A listing by libnfs and NFS 4 fails if a name goes during it

## How it shows

It is what is left of [a wider bug](nfs-listing-ends-early.md), and was found while attacking that fix. In a busy folder `nfs-ls` failed in 10 of 10 listings by version 4, and in none by version 3.
Linux's own client listed the same folder whole in 12 of 12 by each.

## The cause

By version 4, Ganesha opens each listed file by its handle, which is stale for one that has gone. Linux's client seems to ask for such errors entry by entry, and libnfs not to.

## What is left to try

Keeping each listed inode open on the node until Ganesha has closed the folder.

## The test

[`nfs-4-listing-gives-estale`](../../tests/bugs/answers/nfs-4-listing-gives-estale.py) is expected to fail.
