+++
status = "fixed"
+++

# A daemon trusted its lease after suspend to RAM

## How it showed

A node whose clock had stood still, as it does in a suspended machine, was fenced meanwhile. When it woke, it answered an `fstat` from its cache with an old size.

## The cause

Leases and timers went by `CLOCK_MONOTONIC`, which does not count the sleep. The supervisor read the right clock, but its timer rang up to 2 s late.

## The fix

The runtime's clock and its timers go by `CLOCK_BOOTTIME` (`runtime/src/time.rs`). A machine that wakes is then like one that was paused: the daemon finds its lease over, and the supervisor begins to empty the cache at once.

## The test

`suspended-daemon-trusts-lease` in `tests/bugs/lost`, which pauses the node and turns its monotonic clock back. No machine was really suspended.

## The cost

None that is known.

## What is left

[The kernel's own timeouts stand still too](suspend-gives-stale-reads.md).
