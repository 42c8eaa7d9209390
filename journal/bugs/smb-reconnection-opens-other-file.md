+++
status = "fixed"
+++

# After an SMB reconnection, a descriptor writes to another file

Found by an independent tester of the gateways, with the settings of release 0.6.0.

## How it shows

The connection's process is killed, as in a restart of Samba, after the farm has moved an open file aside and synced a new one. The program's next write succeeds, and changes the new one.
Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). It breaks P2 and P27.

## The cause

Linux's client opens its files again by name, and does not check that they are the same.

## What was tried

With durable handles, leases, `posix locking = no` and a mount with `resilienthandles`, Linux 6.1's write gave `EINVAL`, and both files stayed whole. But leases let a client cache what the farm changes, and its locks would no longer reach the farm. So that was dropped.
With the manual's settings, `resilienthandles` does not cure it. Each was run once.
The node cannot cure it: a new program that opens the new file sends the very same requests, and must succeed.
Its script showed the same on ext4, with no cluster.

## The fix

[Each file has one writing side](../one-writing-side.md). A workstation cannot write the farm's files, and the farm cannot move a published file, or any folder on its path.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up.
