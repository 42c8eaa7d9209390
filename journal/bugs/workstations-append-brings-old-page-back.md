+++
status = "open"
class = "lost-data"
issue = "**A workstation's append can undo what the farm has changed earlier in the same page,** if it has kept the file open. By SMB that takes Linux 6.12 and a file that was mapped or sent with `sendfile`. Open the file anew for each append."
scripts = ["workstations-append-brings-old-page-back"]
+++

# A workstation's append brings an old page back

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

It takes no fault. The farm rewrites a first line and syncs it, and 2 s later the workstation appends. The old line is back on every node.
Linux 6.1 and 6.12 did so by NFS 3, 4.0 and 4.2, in [`by-linux.py`](../../tests/bugs/by-linux.py). By SMB only 6.12 did, after a mapping or a `sendfile`. It breaks P2 and P24.

## The cause

The client seems to widen a write to the whole of its cached page, so the node sees an ordinary write.

## What was tried

Mounting SMB with `cache=none` cured it. Mounting NFS with `noac` did not, nor with `noac,sync`. No setting of the gateway is known to cure it.
No gateway can cure it: a program that means to put the old line back sends the very same requests, and must succeed.
With `LOCAL_DISK=FOLDER` the script shows the same on ext4, with no cluster.

## The test

[`workstations-append-brings-old-page-back`](../../tests/bugs/lost/workstations-append-brings-old-page-back.py) is expected to fail, and passes with `CONTROL=1`. It sends what Linux's client does, so a change in that client would not show in it.
