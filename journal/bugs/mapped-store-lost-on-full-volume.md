+++
status = "fixed"
+++

# On a full volume, stores into a mapping's holes were dropped with no `SIGBUS`

## How it showed

An independent tester of suspected losses found it, on release 0.5.0. A job sized a file, mapped it, filled it and ended with 0. Every reader got zeros.

## The cause

A hole got its blocks only when its page was written back.

## The fix

While the volume is short of room, a fault through a handle that can be mapped writable gives blocks to its holes first, or fails (`fs::calls::data::holes`).
It is short with under 1 GiB free for each node, or an eighth of a small volume, or if this node can find no group with room. [A page that came earlier](cached-hole-loses-store.md) still has none.

To do that always would be exact. But FUSE does not say whether a fault is a store, so reading a sparse file would fill it in. That was reasoned about, and not built.

## The cost

A node with such faults reads the other slots' counts twice a second. While the volume is short, each fault on holes costs a commit, and [a read of them takes room or fails](mapped-hole-cannot-be-read.md).

## The test

[`mapped-store-lost-on-full-volume`](../../tests/bugs/lost/mapped-store-lost-on-full-volume.py). It took a failed `fsync` for enough, and now demands that every store is kept, also when the volume fills midway.
Seven tests of refused stores now bring their pages in before they fill the volume: `full-volume-store`, `unreadable-header-stalls-full-volume`, `close-that-fails-keeps-lock`, `outsiders-syncfs-hears-of-loss`, `fsync-hides-other-nodes-refused-store`, and two in `mishaps.rs`.
