+++
status = "open"
class = "false-errors"
issue = "**A write gives `ENOSPC` though it has room** in allocated space on a full store, with 0.2% free, or just after another node made room. On a volume of 1 GiB, a long write can give it with 5% free, if that is scattered. Keep the store's disk larger than the volume."
races = ["full-store-refuses-allocated-space", "scattered-room-refuses-long-write"]
+++

# A write gives `ENOSPC` though it has room

## How it shows

A write gives `ENOSPC` though it has room in allocated space on a full store, with 0.2% free, or just after another node made room. Keep the store's disk larger than the volume.

On a small volume, more can be free. With 31 MiB of 1 GiB free, spread evenly over the groups, every write of 1 MiB gives `ENOSPC` and writes nothing, while writes of 64 KiB succeed.
An independent tester of the file system's core found that. By arithmetic, it can happen with up to 5% free at 1 GiB, and 0.6% at 16 GiB.

## The cause

The store's files are sparse, and `fallocate` sets nothing aside in them. On the volume, a search for room is bounded, and goes by what other nodes have written.
A write is one transaction, which can use only the 12 groups that a node keeps. If none has over 21 free blocks, 256 cannot be gathered.

The background is in [A store that fills](../a-store-that-fills.md).

## What was tried

**An allocation that is larger than the store's headroom was refused, in a build that was dropped.** The script then passed. But two allocations of 300 MiB on a store of 500 both succeeded, and writing the second gave `ENOSPC`.
So it silenced the script and did not end the bug. By reading, it would also refuse programs that allocate far more than they write.

To count what has been allocated but not written, every truncate would have to read the extents that it frees, which [it does not](../cutting-whole-branches.md).

The fix that is left to try is a new request, by which the store sets a range aside on its host. Tests that fill a large volume by `fallocate` would then need a host of that size. Nothing has been tried for the other cases.

For scattered room, a short write was considered, and not built. An append must stay whole, and a request does not show whether it is one, so each refusal would need a look at its caller.
Each shorter try would repeat a search that can take seconds on a volume that is really full. And the pieces of an asynchronous direct write are sent together, so later ones could land behind a gap.

## The test

[`full-store-refuses-allocated-space`](../../tests/bugs/wrong/full-store-refuses-allocated-space.py) and [`scattered-room-refuses-long-write`](../../tests/bugs/wrong/scattered-room-refuses-long-write.py) are expected to fail.
