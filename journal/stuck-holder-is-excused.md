# Others get `EIO` while a stuck node is excused

**This bug is open.**

## How it shows

Others get `EIO` if a node is stuck on a lock while it also waits for another (for up to a minute) or for its disk (for ten minutes, or for as long as its own flushes stall). Fence the node that `glockworks locks` names.

## The cause

A holder that is waiting is excused, so that only the end of a chain is fenced. The excuse does not ask whether that wait is what holds up the demote.
Nor does anything compare one node's flushes with the others', so by reading a node whose flushes alone stall [is excused without limit](stalled-flushes-fence-holder.md).

The background is in [Who is to blame for a late demote](blame-for-a-late-demote.md).

## What was tried

Nothing has been tried. A recall can honestly wait for a read from the disk, so that excuse cannot simply be dropped. A [roll call](hung-node-holds-up-chown.md) during every recall
would catch a whole pool that hangs, but not one thread.

## The test

[`stuck-holder-is-excused`](../tests/bugs/stuck/stuck-holder-is-excused.py) is expected to fail. A node's blocking threads hang while its data connection is 1.3 s late. Another node's writer gets `EIO` after 25 s, and nobody is fenced.
