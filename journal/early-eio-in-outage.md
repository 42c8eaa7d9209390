# A call gives `EIO` before its 25 s, or though it needs no master

**This bug is open.**

## How it shows

A call gives `EIO` before its 25 s, or though it needs no master, in an outage, beside other slow calls, or as a suspended job resumes then. Try again.

## The cause

FUSE does not say what a thread is queued for, so a call may be failed for one that only seems to be behind it. And once a master or the disk has been given up, any request that waits fails, whatever it waits for.

The background is in [Outages and jams](outages-and-jams.md).

## What was tried

Nothing has been tried.

## The test

The simulator has shown it with `queues` 163, 71232. Any change of timing can make a seed pass, and that is no cure. No script has been written yet. The seeds have passed since timing changed, and a few thousand others did not show it. It needs a script of the simulator that forces the order of events.
