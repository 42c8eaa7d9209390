+++
status = "open"
class = "two-holders"
issue = "**When a workstation's SMB connection ends, its locks are freed and then taken again in silence,** though the farm may have held them in between. Lock by NFS 4."
scripts = ["smb-reconnection-takes-lock-again"]
+++

# An SMB client takes its lock again after another holder has had it

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

The connection's process is killed, as in a restart of Samba. A workstation and the farm each add one to a counter under its lock, every call succeeds, and it rises by one.
Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). It breaks P30 and P47.

## The cause

The lock ends with that process. Linux's client connects again and asks for its locks, which to Samba are new ones.

## What was tried

Durable handles, with leases and a mount with `resilienthandles`, did not cure it for Linux 6.1, in one run. A mount with `persistenthandles` failed. [NFS had the same bug](nfs-lock-returns-after-another-holder.md), but there a client says that it is reclaiming.
The node cannot cure it: a new program that takes the free lock sends the very same requests, and must succeed.
With `LOCAL_DISK=FOLDER` the script shows the same on ext4, with no cluster.

## The test

[`smb-reconnection-takes-lock-again`](../../tests/bugs/lost/smb-reconnection-takes-lock-again.py) is expected to fail, and passes with `CONTROL=1`. It sends what Linux's client does, so a change in that client would not show in it.
