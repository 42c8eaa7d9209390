+++
status = "open"
class = "lost-data"
issue = "**With Samba 4.22, a rename onto a symbolic link replaces the file that it points to,** and a rename of a link moves that file. Editors save in this way. Put `follow symlinks = no` in the share."
scripts = ["smb-rename-follows-link"]
+++

# A rename by SMB replaces what a link points to

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

It takes no fault. A draft that is renamed over `latest` replaces `v1`, and the link stays. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). They also moved a link's target in place of the link. Samba 4.17 and NFS do it rightly. It breaks P2 and P21.

## The cause

Samba 4.22 resolves the last part of each of a rename's names. This is inferred from its behaviour.

## What was tried

`follow symlinks = no` **cures it**: the rename is refused. Workstations then cannot use links at all.

## The test

[`smb-rename-follows-link`](../../tests/bugs/lost/smb-rename-follows-link.py) is expected to fail, and passes with `CONTROL=1`.
