# A write gives `ENOSPC` though it has room

**This bug is open.**

## How it shows

A write gives `ENOSPC` though it has room in allocated space on a full store, with 0.2% free, or just after another node made room. Keep the store's disk larger than the volume.

## The cause

The store's files are sparse, and `fallocate` sets nothing aside in them. On the volume, a search for room is bounded, and goes by what other nodes have written.

The background is in [A store that fills](a-store-that-fills.md).

## What was tried

**An allocation that is larger than the store's headroom was refused, in a build that was dropped.** The script then passed. But two allocations of 300 MiB on a store of 500 both succeeded, and writing the second gave `ENOSPC`.
So it silenced the script and did not end the bug. By reading, it would also refuse programs that allocate far more than they write.

To count what has been allocated but not written, every truncate would have to read the extents that it frees, which [it does not](cutting-whole-branches.md).

The fix that is left to try is a new request, by which the store sets a range aside on its host. Tests that fill a large volume by `fallocate` would then need a host of that size. Nothing has been tried for the other two cases.

## The test

[`full-store-refuses-allocated-space`](../tests/bugs/wrong/full-store-refuses-allocated-space.py) is expected to fail.
