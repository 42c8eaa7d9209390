+++
status = "fixed"
+++

# A store under a write lease failed the next sync

## How it showed

A program took a write lease on a file, and stored to its mapping of it. `msync` and `ftruncate` gave `EIO`, though nothing was lost.

## The cause

[Retaining pages](pinned-page-loses-store.md) brought this bug. The daemon opens the file to retain or merge a page. The lease refuses that, and the refusal counted as a loss.

## The fix

A page that cannot be retained counts as lost only if the next search finds a pin on it. If a merge cannot open the file, it has the changed pages written back, and fails only if one still differs.

## The test

`store-under-lease-fails-sync` failed before the fix.

## The cost

Under a lease, the search misses [a pin that ends first](unseen-pin-loses-store.md), where every sync used to fail.

## What is left

The daemon's attempt [broke the lease](store-breaks-own-lease.md). It no longer needs one, except before Linux 6.16.

## Attempts to break it

It was only read, and nothing was found.
