+++
status = "open"
class = "wrong-data"
issue = "**A node whose clock is behind hides its edits from `make`**, and moves files' times back. Keep the clocks in step."
scripts = ["slow-clock-hides-edit-from-make"]
+++

# A node whose clock is behind hides its edits from `make`

## How it shows

A model, as a tester of 0.7.0, found it.

One machine's clock is 5 s behind. `make` builds a target on another. A second later the source is changed on the slow machine, and gets a time
from before the target's. `make` then says on every node that the target is up to date, and it keeps the old contents. The source's time even goes back.
On one Linux machine one clock stamps all files, and the target is built again. The manual does not ask for clocks that agree, nor list this as a difference.
It breaks P19 and P37. It takes one machine whose clock is off. Only the daemon's wall clock is changed here, by Debian's libfaketime.

## The cause

`touch` in fs/src/volume/attributes.rs stamps by the node's own clock. Nothing compares the nodes' clocks, and `status` says that all is well.

## What was tried

Nothing yet.

## The test

[`slow-clock-hides-edit-from-make`](../../tests/bugs/wrong/slow-clock-hides-edit-from-make.py) is expected to fail.
