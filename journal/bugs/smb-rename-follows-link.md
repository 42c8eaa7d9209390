+++
status = "fixed"
+++

# A rename by SMB replaces what a link points to

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

It takes no fault. A draft that is renamed over `latest` replaces `v1`, and the link stays. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). They also moved a link's target in place of the link. Samba 4.17 and NFS do it rightly. It breaks P2 and P21.

## The cause

Samba 4.22 resolves the last part of each of a rename's names. This is inferred from its behaviour.

## The fix

The manual has `follow symlinks = no`, and the changelog has that as a step of the upgrade. The node sees only ordinary calls on the link's target.

## The cost

[Workstations cannot use links](smb-links-are-refused.md).

## The test

[`smb-rename-follows-link`](../../tests/bugs/lost/smb-rename-follows-link.py) showed it with the earlier settings, and passes now.
