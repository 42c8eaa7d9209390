+++
status = "open"
class = "lost-data"
issue = "**A rename by SMB that must replace nothing can replace a file that the farm makes at that moment.** Do not let workstations and the farm race for one name."
races = ["smb-rename-replaces-new-file"]
+++

# A rename by SMB replaces a file that the farm has just made

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

The farm makes a name with `O_EXCL` and syncs it, while a workstation renames a draft to it and forbids replacing. Both succeed, and the farm's file is gone.
It takes no fault: with nothing held up, 2 of 500 races lost the file. Samba 4.17 and 4.22 both show it. It breaks P2, P21 and P23.

## The cause

Samba looks at the name, and then calls `renameat`, without `RENAME_NOREPLACE`. Its own lock keeps only its own clients out.

## What was tried

No setting is known to cure it. A module that passes the flag on would, and was not tried.

## The test

[`smb-rename-replaces-new-file`](../../tests/bugs/lost/smb-rename-replaces-new-file.py) is expected to fail, and passes with `CONTROL=1`. It needs a machine that allows its filter.
