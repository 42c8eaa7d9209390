+++
status = "fixed"
+++

# `hand-over` made files that had just been read look unused

## How it showed

A model, as a tester, found it. After `hand-over`, `scan --unused-for 90d` listed a texture of that folder that had been read seconds before. Release 0.7.0 does the same.

## The cause

A reader that shares an inode records its open in the witness, which speaks only for that version of the inode. `hand-over` wrote a new version, and left the time behind.

## The fix

It takes the witness's time into the inode, as a node's change and a repair do. `fsck --repair` and `upgrade` were tried too, and keep the opens.

## The cost

Nothing in a task. `hand-over` reads one more sector for each inode.

## The test

[`hand-over-forgets-recorded-opens`](../../tests/bugs/lost/hand-over-forgets-recorded-opens.py).
