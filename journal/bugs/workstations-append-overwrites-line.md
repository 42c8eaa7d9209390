+++
status = "open"
class = "lost-data"
grave = true
issue = "**A workstation's append, by NFS or SMB, overwrites what the farm has appended and synced since it last heard the size.** Give each workstation a log of its own."
scripts = ["workstations-append-overwrites-line"]
+++

# A workstation's append overwrites the farm's line

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

It takes no fault, and no close race: the farm's line was 2 s old. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). They did so by SMB, NFS 3, 4.0 and 4.2. It breaks P2 and P24.

## The cause

The client chooses the place, so the node sees an ordinary write.

## What was tried

Mounting NFS with `noac` kept the line, but must leave a race between the question and the write. Mounting SMB with `cache=none,actimeo=0` did not keep it, nor did leases with durable handles. No setting of the gateway is known to cure it.
No gateway can cure it: a program that means to overwrite that line sends the very same requests, and must succeed.
With `LOCAL_DISK=FOLDER` the script shows the same on ext4, with no cluster.

## The test

[`workstations-append-overwrites-line`](../../tests/bugs/lost/workstations-append-overwrites-line.py) is expected to fail, and passes with `CONTROL=1`. It sends what Linux's client does, so a change in that client would not show in it.
