# Reads are stale for 2 s

**This bug is open.**

## How it shows

Reads are stale for 2 s after suspend to RAM. Do not suspend a node.

## The cause

The clock that times the daemon's lease, and the kernel's own timeouts, stand still during the sleep.

The background is in [Leases from the disk](leases-from-the-disk.md).

## What was tried

Nothing has been tried. The lease could be timed by `CLOCK_BOOTTIME`, and the mount could inhibit sleep.

## The test

No test on one machine can show it. The machine itself would have to be suspended.
