+++
status = "fixed"
+++

# Removing a folder by SMB empties the folders that it links to

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

It takes no fault. Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). By NFS only the link goes. It breaks P2 and P19.

## The cause

Samba follows links itself, so its client sees a folder, and empties it.

## The fix

The manual has `follow symlinks = no`, and the changelog has that as a step of the upgrade. The node sees only ordinary calls on the link's target.

## The cost

[Workstations cannot use links](smb-links-are-refused.md).

## The test

[`smb-removal-follows-link`](../../tests/bugs/lost/smb-removal-follows-link.py) showed it with the earlier settings, and passes now.
