# Others get `EIO` while a node with one stuck recall is excused

**This bug is open.**

## How it shows

Others get `EIO` if one recall hangs on a node whose other threads work, while that node also has a long job (for up to a minute) or the disk is slow for all (for up to ten minutes). Fence the node that `glockworks locks` names.

## The cause

A holder that is waiting is excused, so that only the end of a chain is fenced. The excuse does not ask whether that wait is what holds up the demote.

The background is in [Who is to blame for a late demote](blame-for-a-late-demote.md).

## What was tried

The excuses that only one node has now end: [stalled flushes](own-flushes-stall.md), and [a slow data connection](slow-data-connection-is-kept.md). [A whole pool that hangs](hung-node-is-excused-too-long.md) is found whatever its excuses.

A trial also dropped the excuses of the disk and of long jobs once a recall had stood still for 3 s. It fenced nobody wrongly in 23 scripts of the simulator, 300 seeds of `queues`, and three runs with a reader on a link of 250 KB a second or less.
It was not kept, because none of those is known to have held a recall up for long, and a recall can honestly wait for a read.
That fix is left to try: count the reads of a file among the hindrances of its recalls (`fs::locking::recalls`), and then drop those excuses.

## The test

`a_disk_that_is_slow_for_all_does_not_excuse_a_hung_recall`, among the simulator's scripts, is expected to fail.
