+++
status = "fixed"
+++

# `status` said that all was well on a full store

## How it showed

In a run of [an outside recorder](../promise-checks.md), with the seed 56848373, nine nodes gave `ENOSPC` for new files for 70 s, while `status` said that the store had room for 269.79 MiB more and that all was well.

## The cause

Nodes keep one journal's room for each node, which was 288 MiB. `status` counted that as free, and on that host of 1,200 MiB it warns only below 240 MiB.

## The fix

`status` subtracts the journals' room, with the function that the nodes use (`fs::usable_headroom`).

## The test

[`status-misses-full-store`](../../tests/bugs/wrong/status-misses-full-store.py).

## The cost

By reading: the room that `status` shows, in its JSON too, is up to 32 MiB less for each node. So with 96 nodes it warns 3 GiB sooner.

## Attempts to break it

The seed was run twice more, once with `status` asked every few seconds. It warned from 222 MiB down, and so 20 s before the room ran out. The workload still fills that host, so the recorder still reports `ENOSPC` in a run of that seed.

By reading, the warning comes only as much sooner as the nodes really keep back. So the demo, which fails unless all is well, needs 256 MiB more on its host with eight nodes. No test that expects all to be well has a small store.
