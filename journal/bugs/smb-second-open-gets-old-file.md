+++
status = "fixed"
about = "as on ext4"
+++

# A second open by SMB gets the file that the farm has replaced

Found by an independent tester of the gateways, with the settings of release 0.6.0.

## How it shows

A workstation has a cache open. The farm syncs a new one, and renames it into place. Ten seconds later the workstation opens the name again, with the same flags, and reads the old bytes.
It writes, syncs and closes, and the file of that name is unchanged.

It takes no fault, and showed in 4 of 4 runs on Linux 6.1 and 6.12. With the first descriptor closed, one run was right. It breaks P2 and P163.
NFS 4.2 did the same, but a client there may cache a name for that long. An SMB client with no lease may not.

## The cause

Linux's client seems to use an open handle of the same name again. Its traffic was not read.

## What was tried

Mounting with `nolease,cache=none,closetimeo=0,actimeo=0` does not cure it. No setting of the gateway is known to.

## The fix

[Each file has one writing side](../one-writing-side.md), so no write can be lost. The node also fails a gateway's read of another side's file that has no name left. A file that was only moved aside is still read, as on ext4, and the manual says so.

## The test

[`smb-second-open-gets-old-file`](../../tests/bugs/wrong/smb-second-open-gets-old-file.py) reads through the old handle, as Linux's client does. [`workstations-fare-worse-than-on-ext4`](../../tests/bugs/lost/workstations-fare-worse-than-on-ext4.py) compares what is left with ext4 and XFS.
