+++
status = "fixed"
+++

# A rename by SMB replaces a file that the farm has just made

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

The farm makes a name with `O_EXCL` and syncs it, while a workstation renames a draft to it and forbids replacing. Both succeed, and the farm's file is gone.
It takes no fault: with nothing held up, 2 of 500 races lost the file. Samba 4.17 and 4.22 both show it. It breaks P2, P21 and P23.

## The cause

Samba looks at the name, and then calls `renameat`, without `RENAME_NOREPLACE`. Its own lock keeps only its own clients out.

## The fix

Samba 4.22 keeps a descriptor of whatever it has found under the new name, as `strace` shows. Unless its process has one of the present file, the node renames as with `RENAME_NOREPLACE`.
So if Samba found the name free, the check and the rename are one step. No setting was known to cure it.

## The cost

A rename over a file reads Samba's list of descriptors. [One that may replace is refused if the farm races it](smb-rename-is-refused-beside-farm.md). [Samba 4.17 keeps the bug](old-samba-replaces-new-file.md).

## Since release 0.7.0

[Each file has one writing side](../one-writing-side.md), so no folder takes names from both, and that guard is deleted.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up.
