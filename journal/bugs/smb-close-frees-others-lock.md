+++
status = "open"
class = "two-holders"
issue = "**If two programs on one workstation have a shared lock by SMB, the first one's close lets the farm lock the file exclusively.** Lock by NFS 4."
scripts = ["smb-close-frees-others-lock"]
+++

# One program's SMB close frees another's shared lock

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

It takes no fault. Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). By NFS 4.2 the lock holds. It breaks P30.

## The cause

Samba seems to take no lock in the kernel for a range that the same connection has locked already, though the first lock ends with the first handle's description.

## What was tried

`smbd:force process locks = yes` does not cure it, in the share or among the global settings.

## The test

[`smb-close-frees-others-lock`](../../tests/bugs/lost/smb-close-frees-others-lock.py) is expected to fail, and passes with `CONTROL=1`.
