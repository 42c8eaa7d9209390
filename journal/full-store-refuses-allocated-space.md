# A write gives `ENOSPC` though it has room

**This bug is open.**

## How it shows

A write gives `ENOSPC` though it has room in allocated space on a full store, with 0.2% free, or just after another node made room. On a small host, `status` may not warn first. Keep the store's disk larger than the volume.

## The cause

The store's files are sparse, and `fallocate` sets nothing aside in them. On the volume, a search for room is bounded, and goes by what other nodes have written.

The background is in [A store that fills](a-store-that-fills.md).

### Status can warn too late

In a run of [an outside recorder](promise-checks.md), with the seed 56848373, nine nodes gave `ENOSPC` for new files for 70 s, while `status` said that the store had room for 269.79 MiB more and that all was well.
Nodes keep one journal's room for each node, which was 288 MiB. `status` does not subtract that, and on this host of 1,200 MiB it warns only below 240 MiB.
By reading, this needs a host that is smaller than five times the journals, or over 128 nodes. The fix to try is to subtract the journals in `status` too. This case has no test.

## What was tried

**An allocation that is larger than the store's headroom was refused, in a build that was dropped.** The script then passed. But two allocations of 300 MiB on a store of 500 both succeeded, and writing the second gave `ENOSPC`.
So it silenced the script and did not end the bug. By reading, it would also refuse programs that allocate far more than they write.

To count what has been allocated but not written, every truncate would have to read the extents that it frees, which [it does not](cutting-whole-branches.md).

The fix that is left to try is a new request, by which the store sets a range aside on its host. Tests that fill a large volume by `fallocate` would then need a host of that size. Nothing has been tried for the other two cases.

## The test

[`full-store-refuses-allocated-space`](../tests/bugs/wrong/full-store-refuses-allocated-space.py) is expected to fail.
