+++
status = "fixed"
+++

# A waiver that was granted late freed a mapped file

A model found it by reading [the two stages](../fencing-in-two-stages.md). No release had it.

## How it shows

A node makes its first append to a hot log while no master serves, and then ends the deferral itself, as by `fallocate`. Any time later it maps the file, and its machine freezes.
Another node's write then succeeds with no proof, and the mapping shows the old bytes.

## The cause

The demote released the waiver while its request still waited in the node. A release outwaits only a request that the present master has, so this one did nothing.
The request went to the next master, and a waiver is never evicted. By reading, a master that dies with the request unanswered did the same.

## The fix

The demote waits for the request's outcome before it releases the waiver. That costs nothing, since the demote itself needs the same master.
A directory's waiver was safe: its retraction queues behind the request.

## The test

`late-waiver-frees-mapped-file` in `tests/bugs/lost`.
