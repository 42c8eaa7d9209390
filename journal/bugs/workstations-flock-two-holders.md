+++
status = "open"
class = "two-holders"
grave = true
issue = "**A workstation's `flock`, by NFS or SMB, does not exclude a `flock` on the farm.** Use `fcntl` locks on the farm for whatever workstations lock too."
scripts = ["workstations-flock-two-holders"]
+++

# A workstation's `flock` does not exclude the farm's

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

It takes no fault. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). They did so by SMB, NFS 4.0 and NFS 4.2. A record lock on the farm does keep them out. It breaks P30.

## The cause

Neither protocol has `flock`, so the client asks for a lock on the whole range, and the server takes a record lock. The two kinds do not exclude each other, as on a local disk.

## What was tried

No setting is known to cure it. A node could take a `flock` too when a gateway's server locks a whole file. That was not tried.

## The test

[`workstations-flock-two-holders`](../../tests/bugs/lost/workstations-flock-two-holders.py) is expected to fail, and passes with `CONTROL=1`. It sends what Linux's client does, so a change in that client would not show in it.
