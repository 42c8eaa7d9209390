+++
status = "open"
class = "false-errors"
issue = "**By SMB, a symbolic link cannot be followed or replaced, and a folder that has one cannot be removed.** Use the target's own path, or NFS."
scripts = ["smb-links-are-refused"]
+++

# Symbolic links cannot be used by SMB

Found while making the fix that is named below.

## How it shows

It is the known cost of the fixes of [a removal](smb-removal-follows-link.md) and [a rename](smb-rename-follows-link.md) that followed links. Opening a file through a link gives an error.

## The cause

The manual has `follow symlinks = no`. Samba can only follow a link for every purpose or for none.

## What is left to try

SMB 3.1.1's extensions for POSIX, with which Linux's client follows links itself. They do nothing for Windows.

## The test

[`smb-links-are-refused`](../../tests/bugs/answers/smb-links-are-refused.py) is expected to fail.
