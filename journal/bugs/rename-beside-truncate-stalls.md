+++
status = "fixed"
+++

# A rename waited for a truncate that had landed

## How it showed

A hundred files in one directory were renamed while programs on that node kept truncating and rewriting them. Each rename stood still for up to 2.5 s,
and 29 gave `EIO`, with no fault.

## The cause

The node keeps a file's lock until the kernel has taken in a truncate's reply. A rename or an unlink holds the kernel's lock on the file, which proves
just that, and also keeps out every other proof. Only `link` made use of it.

## The fix

`rename` and `unlink` call `note_locked` too, but only when there is no doubt which inode the kernel has locked.

## The test

`tests/bugs/wrong/rename-beside-truncate-stalls.py`.

## The cost

None.

## Attempts to break it

By reading, no wrong inode was found. The record of cached names lists every inode that the kernel may have found, so a stale trail makes two beliefs and
proves nothing. The kernel looks a rename's target up afresh. The script shows with the old code: 50 of 100 renames failed.
