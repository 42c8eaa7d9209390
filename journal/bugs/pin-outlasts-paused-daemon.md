+++
status = "fixed"
+++

# A pinned page that the supervisor dropped lost its store in silence

## How it showed

The daemon was stopped for 2.6 s during a direct read into a mapping. The read ended some seconds later, `msync` returned 0, and the file had its old bytes.

## The cause

The supervisor acknowledges write-backs while the lease has lapsed, and [retains](pinned-page-loses-store.md) nothing.

## The fix

When the daemon is back, it searches for pins on those pages. If it finds one, the file's next sync gives `EIO`.

## The test

`pin-outlasts-paused-daemon` failed before the fix.

## The cost

One search after each lapse.

## What is left

A pin that ends before that search is [reported in another way](paused-daemon-loses-pinned-store.md), or [not at all](unseen-pin-loses-store.md).

## Attempts to break it

It was only read, and nothing was found.
