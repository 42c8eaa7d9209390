# A punch gives `EBUSY` or `EOPNOTSUPP`, and a slow punch or shrink fails a fault or the next sync

**This bug is open.**

## How it shows

A punch gives `EBUSY` or `EOPNOTSUPP`, and a slow punch or shrink fails a fault or the next sync, while threads of its node fault on the range. Do not punch pages that are in use.

## The cause

FUSE keeps faults out of a punch or a shrink only for DAX files. The daemon orders them itself, and gives up on more than four threads, on a caller without a visible stack, and after 2.5 s.

The background is in [Punching beside stores](punching-beside-stores.md).

## What was tried

No exact cure is known.

## The test

[`punch-beside-faults-gives-ebusy`](../tests/bugs/wrong/punch-beside-faults-gives-ebusy.py) is expected to fail.
