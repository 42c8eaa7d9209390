+++
status = "fixed"
about = "`FIONREAD` counted from an old size after another node's truncate"
+++

# `FIONREAD` counted from an old size

## How it showed

After another node had shortened an open file, `FIONREAD` counted from the old size until some call asked for the new one. So did an append's file position.

## The cause

The kernel answers `FIONREAD` from its own size, and sends no request. Watchers were [told of growth](../telling-readers-of-growth.md), but not of a shrink.

## The fix

A truncate that shortens a file lets the inode's lock go, and then has each watcher *review* the size before it returns. The watcher does what it would for a `stat`:
it takes the lock, holds the size still, and [lowers the kernel's](../one-gate-for-sizes.md).

Lowering under the truncater's lock would spare the handoffs, but the cut can wait for a fill that is waiting for that very lock.
A review waits for a truncate on its own node. So a node that is truncating the file itself answers at once, and reviews afterwards, or two such nodes would wait for each other.

## The test

`fionread-gives-old-size` and `shrink-leaves-old-size` in `tests/bugs/wrong`.

## The cost

By reading: shortening a file that is open elsewhere costs each of those nodes a lock request, and a watcher that has failed holds the truncate up until it has been fenced.
Nodes have one more kind of message.

## What is left

[The old size can still show for a moment](fionread-beside-truncate.md).

## Attempts to break it

For 15 s, each of four nodes truncated one file to random sizes, appended to it, read it and stored to a mapping of it. No call failed, none took over 0.7 s, and nobody was fenced.
