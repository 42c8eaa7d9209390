+++
status = "fixed"
about = "as on ext4"
+++

# A workstation's append brings an old page back

Found by an independent tester of the gateways, with the settings of release 0.6.0.

## How it shows

It takes no fault. The farm rewrites a first line and syncs it, and 2 s later the workstation appends. The old line is back on every node.
Linux 6.1 and 6.12 did so by NFS 3, 4.0 and 4.2, in [`by-linux.py`](../../tests/bugs/by-linux.py). By SMB only 6.12 did, after a mapping or a `sendfile`. It breaks P2 and P24.

## The cause

The client seems to widen a write to the whole of its cached page, so the node sees an ordinary write.

## What was tried

Mounting SMB with `cache=none` cured it. Mounting NFS with `noac` did not, nor with `noac,sync`. No setting of the gateway is known to cure it.
No gateway can cure it: a program that means to put the old line back sends the very same requests, and must succeed.
Its script showed the same on ext4, with no cluster.

## The fix

[Each file has one writing side](../one-writing-side.md), so the farm's write or the workstation's open is refused. Between two workstations it stays, as on ext4, and the manual says so.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up. [`workstations-fare-worse-than-on-ext4`](../../tests/bugs/lost/workstations-fare-worse-than-on-ext4.py) compares what is left with ext4 and XFS.
