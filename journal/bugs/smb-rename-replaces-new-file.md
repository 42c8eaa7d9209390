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

Samba 4.22 keeps a descriptor of whatever it has found under the new name, as `strace` shows. Unless its process has one of the present file, the node [renames as with `RENAME_NOREPLACE`](../../crates/mount/src/names/samba.rs).
So if Samba found the name free, the check and the rename are one step. No setting was known to cure it.

## The cost

A rename over a file reads Samba's list of descriptors. [One that may replace is refused if the farm races it](smb-rename-is-refused-beside-farm.md). [Samba 4.17 keeps the bug](old-samba-replaces-new-file.md).

## The test

[`smb-rename-replaces-new-file`](../../tests/bugs/lost/smb-rename-replaces-new-file.py) showed it before the fix, and passes now. With `LOCAL_DISK=FOLDER` it shows on ext4 too.
