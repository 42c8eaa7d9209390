# Others get `EIO` for up to a minute

**This bug is open.**

## How it shows

Others get `EIO` for up to a minute if a node is stuck on a lock while it also waits for another, or for its disk. Fence the node that `glockworks locks` names.

## The cause

A holder that is waiting is excused, so that only the end of a chain is fenced. The excuse does not ask whether that wait is what holds up the demote.

The background is in [Who is to blame for a late demote](blame-for-a-late-demote.md).

## What was tried

Nothing has been tried.

## The test

None has been written yet. A node must hang in one demote while it keeps another request waiting, which needs a script of the simulator.
