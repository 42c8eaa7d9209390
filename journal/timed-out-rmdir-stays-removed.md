# A directory may stay dead on one node

**This bug is open.**

## How it shows

A directory may stay dead on one node if its `rmdir` gave `EIO` in an outage, and a fencing then undid it. Mount that node again.

## The cause

The daemon marks the directory as removed before the commit, and may keep that mark if the commit times out. This is by reading.

The background is in [A removed directory came back, but stayed dead on its node](undone-rmdir-stays-dead.md).

## What was tried

An `rmdir` that returns 0 is now durable, which cured the case that was seen.

## The test

None has been written yet. It needs an outage of over 25 s during an `rmdir`, followed by a fencing.
