+++
status = "fixed"
+++

# An `msync` of part of a file never reported a dead node's changes

Found while making the fix that is named below.

## How it showed

It is what the fixes for [LMDB](lmdb-loses-synced-commits.md) and for [`fsync`](sync-hides-other-nodes-loss.md) had left. A node stored to a page and crashed, and another's `msync` of that page gave 0.

## The cause

Every partial `msync` was spared, since that is how a render job syncs its tile, and P17 promises it no error when another node dies.

## The fix

It is spared only if its node has stored to every page of its range since the handle was opened. The range is looked up in the caller's `maps`, and only when there is a death to report. If it cannot be, the call fails.

To have the record say which pages the dead node had would not do. Neighbouring tiles share one, and a fault brings in 64. That was not built.

A limit is left: [a page to which both have stored](shared-page-hides-loss.md).

## The cost

A job whose `msync` spans pages that it has not stored to gets one `EIO` when another mapper of that file dies, as it would from `fsync`.

## The test

[`tile-mapper-misses-loss`](../../tests/bugs/lost/tile-mapper-misses-loss.py), unchanged. [`untold-loss-reaches-one-collector`](../../tests/bugs/lost/untold-loss-reaches-one-collector.py) has the tile that must be spared.
