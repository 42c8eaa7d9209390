+++
status = "fixed"
+++

# An aborted mount counted as clean

## How it showed

A model found it, as a tester of 0.7.0. Root aborted a hanging mount during an outage. The machine was not reset, its locks moved, and a mapping there showed old bytes for good.

## The cause

After an abort every notification fails at once, so the purge ended with nothing dropped. The supervisor took that end for proof, both for the watchdog and for a neighbour. So did a daemon that had been fenced.

## The fix

The kernel is clean only if the connection was still there after the purge and the hiding of ends, or the kernel has let go of the mount. A later abort does not undo that. The daemon makes the same check.

It adds nothing to a task's events.

A second model attacked it with 22 ways to end a mount that has a mock watchdog. Only the abort of a busy one reset its machine, and no old page showed.

## The test

[`aborted-mount-feeds-watchdog`](../../tests/bugs/lost/aborted-mount-feeds-watchdog.py).
