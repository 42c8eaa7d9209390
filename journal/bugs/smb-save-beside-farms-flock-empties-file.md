+++
status = "fixed"
+++

# A save by SMB empties a file that the farm has locked

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

A job reads a published file under a shared `flock`. An artist saves it by SMB, with no lock. The open empties the file, and each write is refused. It takes no fault.

## The cause

Without leases, Samba's default has it ask `F_GETLK` before each read and write, but not before it truncates. On a published file the farm's `flock` is a record lock, so it was in the way.

## The fix

Every share has `strict locking = no`. Locks are then advisory by SMB, as they are on the farm and by NFS. A workstation that asks for a lock is still refused beside the farm's.

## The cost

One workstation's lock no longer stops the reads and writes of another that asks for none, as it would on a Windows server. Each read and write saves a call to a master.

## The test

[`smb-save-beside-farms-flock-empties-file`](../../tests/bugs/lost/smb-save-beside-farms-flock-empties-file.py) shows it on release 0.7.0, and passes now.

A second model read the fix and ran its script, and found nothing. It made no attack of its own.
