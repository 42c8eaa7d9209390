+++
status = "fixed"
+++

# A workstation's `flock` does not exclude the farm's

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

It takes no fault. Linux's own clients, 6.1 and 6.12 in QEMU, gave the same result in [`by-linux.py`](../../tests/bugs/by-linux.py). They did so by SMB, NFS 4.0 and NFS 4.2. A record lock on the farm does keep them out. It breaks P30.

## The cause

Neither protocol has `flock`, so the client asks for a lock on the whole range, and the server takes a record lock. The two kinds do not exclude each other, as on a local disk.

## The fix

When a server takes a record lock that has no end, its node takes a `flock` with it: see [a gateway's locks](../a-gateways-locks.md).

## The cost

One more message to a master for each such lock and unlock. [A true record lock with no end now meets the farm's `flock`s too](workstations-record-lock-meets-flock.md).

## Since release 0.7.0

[Each file has one writing side](../one-writing-side.md). A workstation gets no lock on the farm's files, and on a published file the farm's `flock` is a record lock. The second lock is gone.

## The test

[`workstations-flock-two-holders`](../../tests/bugs/lost/workstations-flock-two-holders.py) tries both kinds of file. [`nfs-flock-two-holders`](../../tests/bugs/lost/nfs-flock-two-holders.py) follows a lock through an upgrade that fails, a downgrade, an unlock and the server's death.
