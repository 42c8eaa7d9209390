+++
status = "fixed"
+++

# A workstation's job goes on after it has lost its NFS lock

Found by an independent tester of the gateways, with the settings of release 0.6.0.

## How it shows

Ganesha is killed and started again. A workstation and the farm each add one to a counter under a guard file's lock, and it rises by one. Every call succeeds, the unlock too.
Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). They did so by NFS 4.0 and 4.2. It breaks P30 and P47, and the manual's word that clients are told.

## The cause

The lock ends with Ganesha. Linux's client fails only reads and writes of the locked file, and a node can kill only its own programs.

## What was tried

No setting is known to cure it, and a mount with `noac,sync` does not. With a grace period the client would [take the lock back](nfs-lock-returns-after-another-holder.md), which is no better.
The node cannot cure it: a program that never had the lock sends the very same write, and must succeed. Keeping the lock for a dead server would stop the farm for good.
Its script showed the same on ext4, with no cluster.

## The fix

[Each file has one writing side](../one-writing-side.md), so the farm cannot take the lock or change the counter. Ganesha can therefore have its grace period again, which keeps other workstations out until the holder has its lock back.

## The test

[`nfs-lock-returns-after-another-holder`](../../tests/bugs/lost/nfs-lock-returns-after-another-holder.py) checks both, and replaces this bug's own script.
