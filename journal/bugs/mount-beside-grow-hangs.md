+++
status = "fixed"
+++

# On Ceph, a mount that overlaps `grow` hangs

## How it shows

A model found it, as a tester of release 0.7.0. The node logged nothing, and waited until the image next changed.

## The cause

librbd reads an image's size and snapshots before it begins to watch the image, and does not read them again. A change in between is never heard. `Link::reach` then polled the stale handle for good.

## The fix

That of [the missed snapshot](joining-node-overwrites-snapshot.md).

## The cost

Nothing in a task.

## The test

[`mount-beside-grow-hangs`](../../tests/bugs/stuck/mount-beside-grow-hangs.py)

A second model read the fix for ways to break it, and found none.
