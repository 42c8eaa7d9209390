+++
status = "fixed"
about = "as on ext4"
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

## Since release 0.7.0

[Each file has one writing side](../one-writing-side.md), so the weakened lock can let no writer of the farm's in, and that guard is deleted with its false error. The guard never kept other workstations' shared locks out, since Samba grants those itself. The farm's readers now get in too, as on ext4, and the manual says so.

## The test

[`workstations-fare-worse-than-on-ext4`](../../tests/bugs/lost/workstations-fare-worse-than-on-ext4.py) compares it with ext4 and XFS, and replaces this bug's own script.
