+++
status = "open"
class = "lost-data"
issue = "**While a Linux workstation has a file open by SMB, a second open of its name there gets that same file,** though the farm has replaced it. Reads are old, and a synced write is lost. Close the file first."
no_test_yet = "Only Linux's own client shows it, and the guests of `make test` have no network. The case `second_open` of tests/bugs/by-linux.py shows it."
+++

# A second open by SMB gets the file that the farm has replaced

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

A workstation has a cache open. The farm syncs a new one, and renames it into place. Ten seconds later the workstation opens the name again, with the same flags, and reads the old bytes.
It writes, syncs and closes, and the file of that name is unchanged.

It takes no fault, and showed in 4 of 4 runs on Linux 6.1 and 6.12. With the first descriptor closed, one run was right. It breaks P2 and P163.
NFS 4.2 did the same, but a client there may cache a name for that long. An SMB client with no lease may not.

## The cause

Linux's client seems to use an open handle of the same name again. Its traffic was not read.

## What was tried

Mounting with `nolease,cache=none,closetimeo=0,actimeo=0` does not cure it. No setting of the gateway is known to.

## The test

The case `second_open` of [`by-linux.py`](../../tests/bugs/by-linux.py) prints what was read and what is left. `make test` does not run it.
