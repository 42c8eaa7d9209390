+++
status = "open"
class = "lost-data"
issue = "**After a workstation's SMB connection ends, its descriptors stand for whatever has their names by then,** so a write can land in a file that the farm has put there. Close files before the farm replaces them, or use NFS."
scripts = ["smb-reconnection-opens-other-file"]
+++

# After an SMB reconnection, a descriptor writes to another file

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

The connection's process is killed, as in a restart of Samba, after the farm has moved an open file aside and synced a new one. The program's next write succeeds, and changes the new one.
Samba 4.17 and 4.22 both show it. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). It breaks P2 and P27.

## The cause

Linux's client opens its files again by name, and does not check that they are the same.

## What was tried

With durable handles, leases, `posix locking = no` and a mount with `resilienthandles`, Linux 6.1's write gave `EINVAL`, and both files stayed whole. But leases let a client cache what the farm changes, and its locks would no longer reach the farm. So that was dropped.
With the manual's settings, `resilienthandles` does not cure it. Each was run once.
The node cannot cure it: a new program that opens the new file sends the very same requests, and must succeed.
With `LOCAL_DISK=FOLDER` the script shows the same on ext4, with no cluster.

## The test

[`smb-reconnection-opens-other-file`](../../tests/bugs/lost/smb-reconnection-opens-other-file.py) is expected to fail, and passes with `CONTROL=1`. It sends what Linux's client does, so a change in that client would not show in it.
