+++
status = "open"
class = "lost-data"
grave = true
issue = "**`rm -r` by SMB deletes the files behind a symbolic link**, such as a shot's link to the library. Put `follow symlinks = no` in the share."
scripts = ["smb-removal-follows-link"]
+++

# Removing a folder by SMB empties the folders that it links to

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

It takes no fault. Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). By NFS only the link goes. It breaks P2 and P19.

## The cause

Samba follows links itself, so its client sees a folder, and empties it.

## What was tried

`follow symlinks = no` **cures it**. Workstations then cannot use links at all, nor remove a folder that has one.

## The test

[`smb-removal-follows-link`](../../tests/bugs/lost/smb-removal-follows-link.py) is expected to fail, and passes with `CONTROL=1`.
