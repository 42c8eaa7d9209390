+++
status = "fixed"
about = "as on ext4"
+++

# An exclusive lock by SMB is only shared, if the file is open for reading

Found by an independent tester of the gateways, with the settings of release 0.6.0.

## How it shows

Two workstations, on two gateways, are both granted it. It takes no fault. Samba 4.17 and 4.22 both show it. With Linux's own clients, 6.1 and 6.12, the farm was granted a shared lock beside it. NFS refuses such a lock with `EBADF`. It breaks P30.

## The cause

The kernel gives no write lock through a descriptor for reading, so Samba takes a read lock there.

## What was tried

No setting is known to cure it. Keeping a show's workstations on one gateway leaves only the farm's shared locks.
Commit e69213e4 took each of Samba's locks through a handle for reading as exclusive. The script then passed, but a second workstation was refused an ordinary shared lock (one run of each), so it was undone.
The node gets the very same request for both kinds. Its script showed the same on ext4, with no cluster.

## The fix

[Each file has one writing side](../one-writing-side.md). A gateway can lock only its own files, where Samba keeps its workstations apart, and the farm can take no exclusive lock there. The farm's shared lock is still granted beside such a lock, as on ext4, and the manual says so.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up. [`workstations-fare-worse-than-on-ext4`](../../tests/bugs/lost/workstations-fare-worse-than-on-ext4.py) compares what is left with ext4 and XFS.
