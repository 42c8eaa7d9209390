+++
status = "fixed"
+++

# A punch that starts or ends within a page can wipe a store that another thread makes during the call

## How it shows

A punch that starts or ends within a page can wipe a store that another thread makes during the call after that thread has seen its zeros, or show it old bytes after zeros. Punch whole pages, or keep threads off the range meanwhile.

[An outside recorder](../promise-checks.md) has seen a process load zeros from the first page of such a range, and then old bytes from the second.

## The cause

FUSE keeps faults out of a punch only for DAX files. An edge shows its zeros before the rest is wiped, and two steps of the daemon's ordering are inference.

The background is in [Punching beside stores](../punching-beside-stores.md).

## What was tried

A trial build [held the faulting threads](lent-page-brings-old-bytes-back.md#what-was-tried) until the punch had ended. The script then passed twice, with about 4,000 punches each, but the build was not fit to keep.
Another refused a punch over writable pages, and this script's with it, but let through those whose first fault came later. Only holding the threads is left to try again.

## The fix

[A punch now takes effect before its reply](../punching-before-the-reply.md), so no fault gets old bytes after zeros. The script accepts `EBUSY` from the punch.

A store to the punched part of an edge could still be zeroed, [until a later fix](punch-zeroes-edge-store.md). That was the same as a local disk: ext4 wiped it in 6,027 of 12,067 punches,
and showed old bytes after zeros in 4,555 of 77,106. XFS showed neither.

## The test

[`punch-edge-is-not-atomic`](../../tests/bugs/lost/punch-edge-is-not-atomic.py) guards the fix. It shows old bytes after zeros within a few hundred punches.
