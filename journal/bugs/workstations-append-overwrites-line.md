+++
status = "fixed"
about = "as on ext4"
+++

# A workstation's append overwrites the farm's line

Found by an independent tester of the gateways, with the settings of release 0.6.0.

## How it shows

It takes no fault, and no close race: the farm's line was 2 s old. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). They did so by SMB, NFS 3, 4.0 and 4.2. It breaks P2 and P24.

## The cause

The client chooses the place, so the node sees an ordinary write.

## What was tried

Mounting NFS with `noac` kept the line, but must leave a race between the question and the write. Mounting SMB with `cache=none,actimeo=0` did not keep it, nor did leases with durable handles. No setting of the gateway is known to cure it.
No gateway can cure it: a program that means to overwrite that line sends the very same requests, and must succeed.
Its script showed the same on ext4, with no cluster.

## The fix

[Each file has one writing side](../one-writing-side.md), so the farm's append or the workstation's open is refused. Between two workstations it stays, as on ext4, and the manual says so.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up. [`workstations-fare-worse-than-on-ext4`](../../tests/bugs/lost/workstations-fare-worse-than-on-ext4.py) compares what is left with ext4 and XFS.
