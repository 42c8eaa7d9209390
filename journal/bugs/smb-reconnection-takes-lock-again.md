+++
status = "fixed"
about = "as on ext4"
+++

# An SMB client takes its lock again after another holder has had it

Found by an independent tester of the gateways, with the settings of release 0.6.0.

## How it shows

The connection's process is killed, as in a restart of Samba. A workstation and the farm each add one to a counter under its lock, every call succeeds, and it rises by one.
Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). It breaks P30 and P47.

## The cause

The lock ends with that process. Linux's client connects again and asks for its locks, which to Samba are new ones.

## What was tried

Durable handles, with leases and a mount with `resilienthandles`, did not cure it for Linux 6.1, in one run. A mount with `persistenthandles` failed. [NFS had the same bug](nfs-lock-returns-after-another-holder.md), but there a client says that it is reclaiming.
The node cannot cure it: a new program that takes the free lock sends the very same requests, and must succeed.
Its script showed the same on ext4, with no cluster.

## The fix

[Each file has one writing side](../one-writing-side.md), so the farm can neither write nor lock exclusively what a workstation can lock. Between two workstations it stays, as on ext4, and the manual says so.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up. [`workstations-fare-worse-than-on-ext4`](../../tests/bugs/lost/workstations-fare-worse-than-on-ext4.py) compares what is left with ext4 and XFS.
