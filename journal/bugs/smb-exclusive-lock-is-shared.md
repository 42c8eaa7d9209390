+++
status = "open"
class = "two-holders"
issue = "**An exclusive lock by SMB through a handle for reading, as the `flock` command takes, keeps out neither the farm's shared locks nor its twin on another gateway.** Open the file for writing."
scripts = ["smb-exclusive-lock-is-shared"]
+++

# An exclusive lock by SMB is only shared, if the file is open for reading

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

Two workstations, on two gateways, are both granted it. It takes no fault. Samba 4.17 and 4.22 both show it. With Linux's own clients, 6.1 and 6.12, the farm was granted a shared lock beside it. NFS refuses such a lock with `EBADF`. It breaks P30.

## The cause

The kernel gives no write lock through a descriptor for reading, so Samba takes a read lock there.

## What was tried

No setting is known to cure it. Keeping a show's workstations on one gateway leaves only the farm's shared locks.
Commit e69213e4 took each of Samba's locks through a handle for reading as exclusive. The script then passed, but a second workstation was refused an ordinary shared lock (one run of each), so it was undone.
The node gets the very same request for both kinds. With `LOCAL_DISK=FOLDER` the script shows the same on ext4, with no cluster.

## The test

[`smb-exclusive-lock-is-shared`](../../tests/bugs/lost/smb-exclusive-lock-is-shared.py) is expected to fail, and passes with `CONTROL=1`.
