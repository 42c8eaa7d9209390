+++
status = "fixed"
+++

# `F_GETLK` by SMB turns its caller's exclusive lock into a shared one

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

The farm is then granted a shared lock. It takes no fault. Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). A question about a write lock does no harm, and by NFS 4.2 the lock holds. It breaks P30.

## The cause

SMB has no such question, so Linux's client seems to take a shared lock and unlock it. An unlock takes the exclusive lock first.

## The fix

The node makes no downgrade for Samba, so a range stays exclusive until it is unlocked: see [a gateway's locks](../a-gateways-locks.md). No setting was known to cure it.

## The cost

[A true downgrade stays exclusive too](smb-downgrade-stays-exclusive.md).

## The test

[`smb-lock-test-weakens-lock`](../../tests/bugs/lost/smb-lock-test-weakens-lock.py) showed it before the fix, and passes now. With `LOCAL_DISK=FOLDER` it shows on ext4 too.
