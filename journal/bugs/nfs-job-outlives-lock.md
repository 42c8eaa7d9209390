+++
status = "open"
class = "two-holders"
issue = "**After Ganesha restarts, a workstation's job that had locked a guard file goes on changing other files,** while the farm can have the lock. Lock the very file that is changed, or read the guard before each change."
scripts = ["nfs-job-outlives-lock"]
+++

# A workstation's job goes on after it has lost its NFS lock

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

Ganesha is killed and started again. A workstation and the farm each add one to a counter under a guard file's lock, and it rises by one. Every call succeeds, the unlock too.
Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). They did so by NFS 4.0 and 4.2. It breaks P30 and P47, and the manual's word that clients are told.

## The cause

The lock ends with Ganesha. Linux's client fails only reads and writes of the locked file, and a node can kill only its own programs.

## What was tried

No setting is known to cure it, and a mount with `noac,sync` does not. With a grace period the client would [take the lock back](nfs-lock-returns-after-another-holder.md), which is no better.
The node cannot cure it: a program that never had the lock sends the very same write, and must succeed. Keeping the lock for a dead server would stop the farm for good.
With `LOCAL_DISK=FOLDER` the script shows the same on ext4, with no cluster.

## The test

[`nfs-job-outlives-lock`](../../tests/bugs/lost/nfs-job-outlives-lock.py) is expected to fail, and passes with `CONTROL=1`. It sends what Linux's client does, so a change in that client would not show in it.
