+++
status = "fixed"
+++

# On a full volume, stores into a mapping's holes were dropped with no `SIGBUS`

## How it showed

An independent tester of suspected losses found it, on release 0.5.0. A job sized a file, mapped it, filled it and ended with 0. Every reader got zeros.

## The cause

A hole got its blocks only when its page was written back.

## The fix

A fault gives blocks to its holes first, or fails. At first that was done only while the volume was short of room, which left [three](cached-hole-loses-store.md) [more](sudden-fill-loses-store.md) [losses](reader-lets-store-skip-its-room.md).
Now [every hole is lent a block](../lending-blocks-to-holes.md), and that file has the cost.

## The test

[`mapped-store-lost-on-full-volume`](../../tests/bugs/lost/mapped-store-lost-on-full-volume.py). It took a failed `fsync` for enough, and now demands that every store is kept, also when the volume fills midway.
Seven tests of refused stores now bring their pages in before they fill the volume: `full-volume-store`, `unreadable-header-stalls-full-volume`, `close-that-fails-keeps-lock`, `outsiders-syncfs-hears-of-loss`, `fsync-hides-other-nodes-refused-store`, and two in `mishaps.rs`.
