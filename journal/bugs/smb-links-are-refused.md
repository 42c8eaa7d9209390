+++
status = "fixed"
+++

# Symbolic links cannot be used by SMB

Found while making the fix that is named below.

## How it shows

It is the known cost of the fixes of [a removal](smb-removal-follows-link.md) and [a rename](smb-rename-follows-link.md) that followed links. Opening a file through a link gives an error.

## The cause

Release 0.6.0's settings had `follow symlinks = no`. Samba can only follow a link for every purpose or for none.

## What was considered

SMB 3.1.1's extensions for POSIX, with which Linux's client follows links itself. They do nothing for Windows.

## The fix

The share `farm` [cannot be written](../one-writing-side.md), so it safely follows links, in published folders too. A published folder's own share still does not, and the manual says so.

## The test

[`smb-links-are-refused`](../../tests/bugs/answers/smb-links-are-refused.py) showed it on release 0.6.0, and passes now.
