# A write gives `ENOSPC` though it has room

**This bug is open.**

## How it shows

A write gives `ENOSPC` though it has room in allocated space on a full store, with 0.2% free, or just after another node made room. Keep the store's disk larger than the volume.

## The cause

The store's files are sparse, and `fallocate` sets nothing aside in them. On the volume, a search for room is bounded, and goes by what other nodes have written.

The background is in [A store that fills](a-store-that-fills.md).

## What was tried

Nothing has been tried.

## The test

[`full-store-refuses-allocated-space`](../tests/bugs/wrong/full-store-refuses-allocated-space.py) is expected to fail.
