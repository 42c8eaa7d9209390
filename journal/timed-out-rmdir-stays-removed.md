# A directory may stay dead on one node

**This bug is open.**

## How it shows

A directory may stay dead on one node if its `rmdir` gave `EIO` in an outage, and a fencing then undid it. Mount that node again.

## The cause

If the commit times out, the removal stays in memory. A `stat` that sees it marks the directory as removed in the daemon's tree, and nothing clears that mark. This is by reading.

The background is in [A removed directory came back, but stayed dead on its node](undone-rmdir-stays-dead.md).

## What was tried

An `rmdir` that returns 0 is now durable, which cured the case that was seen. The likely cure for the rest is to clear the mark in `catch_up`, for each directory that is found alive after a fencing.

## The test

None has been written yet. Two scripts with stalled flushes did not show it, since their `stat` got `EIO` too. It seems to need a commit that times out while the disk still answers, and then a fencing.
