+++
status = "fixed"
+++

# A refused hole took its neighbours' stores along

A model found it, as a tester of release 0.7.0.

## How it showed

At a quota's limit, a tile that had been given to `fallocate`, or had data, was lost if somebody had stored to the hole next to it.

## The cause

The kernel writes neighbouring dirty pages back in one request. That is one transaction, which was refused whole.

## The fix

A quota now [refuses the hole's fault](quota-drops-mapped-frame.md), and never a writeback. If a full store refuses one, the pages that replace data are written by themselves (`write_only_over_data`). The sync still fails, for the hole's sake.
That second transaction is made only after a refusal.

## The test

[`hole-takes-allocated-stores-along`](../../tests/bugs/lost/hole-takes-allocated-stores-along.py). It lets the careless job die of `SIGBUS`, which the finder's script could not, and adds hot files, data that is all zeros, and a full store.

A second model read the fix and ran its script again, as it [attacked promised room](../promising-room.md#a-second-models-attack). It wrote no load for this bug alone.
