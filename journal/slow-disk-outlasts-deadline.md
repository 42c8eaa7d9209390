# A rename, write, sync or page fault outlasts 30 s

**This bug is open.**

## How it shows

A rename, write, sync or page fault outlasts 30 s if the disk is over 75 ms away. No way round is known.

## The cause

A call that queues in the kernel behind others cannot be failed there. A rename that is told to start over queues a second time, and a fault that keeps losing its page starts its time afresh.

The background is in [Outages and jams](outages-and-jams.md).

## What was tried

Calls no longer [wait behind writeback in an outage](writebacks-wait-in-turn.md). Nothing has been tried for a slow disk.

## The test

The simulator has shown it with `queues` 583, 1310, 71635, 71794, 821966448 and 821971294, and now does with 71232, in which the disk is 77 ms late. Any change of timing can make a seed pass, and that is no cure.
