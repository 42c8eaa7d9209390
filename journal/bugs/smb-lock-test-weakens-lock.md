+++
status = "open"
class = "two-holders"
issue = "**A workstation's exclusive lock by SMB becomes a shared one if its holder asks `F_GETLK` about a read lock there.** Lock by NFS 4."
scripts = ["smb-lock-test-weakens-lock"]
+++

# `F_GETLK` by SMB turns its caller's exclusive lock into a shared one

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

The farm is then granted a shared lock. It takes no fault. Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). A question about a write lock does no harm, and by NFS 4.2 the lock holds. It breaks P30.

## The cause

SMB has no such question, so Linux's client seems to take a shared lock and unlock it. An unlock takes the exclusive lock first.

## What was tried

No setting is known to cure it. The node sees an ordinary change of mode.

## The test

[`smb-lock-test-weakens-lock`](../../tests/bugs/lost/smb-lock-test-weakens-lock.py) is expected to fail, and passes with `CONTROL=1`. It sends what Linux's client does, so a change in that client would not show in it.
