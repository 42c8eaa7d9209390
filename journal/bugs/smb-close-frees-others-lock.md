+++
status = "fixed"
+++

# One program's SMB close frees another's shared lock

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

It takes no fault. Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). By NFS 4.2 the lock holds. It breaks P30.

## The cause

Samba takes no lock in the kernel for a range that the same connection has locked already, though the first lock ends with the first handle's description.

## The fix

The node gives Samba's locks to its process, and keeps them until it unlocks them or closes its last handle of the file: see [a gateway's locks](../a-gateways-locks.md).
`smbd:force process locks = yes` was no cure, in the share or among the global settings.

## The cost

A look at `/proc` once a second for each thread that takes record locks.

## Since release 0.7.0

[Each file has one writing side](../one-writing-side.md), so only a workstation can ask for the exclusive lock, and Samba refuses that itself. The node's guard is deleted.

## The test

[`smb-close-frees-others-lock`](../../tests/bugs/lost/smb-close-frees-others-lock.py) now has the farm and a second workstation ask. [`smb-second-holder-outlives-fencing`](../../tests/bugs/lost/smb-second-holder-outlives-fencing.py) checks that the loss of a lock which outlasts another handle's close still kills its process. It uses an exclusive lock, since no shared one keeps the farm out any more.
