# A punch that starts or ends within a page can wipe a store that another thread makes during the call

**This bug is open.**

## How it shows

A punch that starts or ends within a page can wipe a store that another thread makes during the call after that thread has seen its zeros, or show it old bytes after zeros. Punch whole pages, or keep threads off the range meanwhile.

[An outside recorder](promise-checks.md) has seen a process load zeros from the first page of such a range, and then old bytes from the second.

## The cause

FUSE keeps faults out of a punch only for DAX files. An edge shows its zeros before the rest is wiped, and two steps of the daemon's ordering are inference.

The background is in [Punching beside stores](punching-beside-stores.md).

## What was tried

Nothing more has been tried. Refusing such a punch on a file that is mapped for writing would end it.

## The test

None has been written yet. A thread must see an edge's zeros, and store to another page, within one wipe in the kernel.
