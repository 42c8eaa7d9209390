+++
status = "fixed"
+++

# On a full volume, `fsync` gave 0 though another node's stores were refused

## How it showed

An independent tester of file contents found it, on release 0.5.0. One node stored into a hole of a frame. Another's `fsync` had the pages written back, they found no room, and it returned 0.

## The cause

A refusal was noted only on the storer's node. By reading, so were a dropped late store, a store that a punch had wiped, and a tail that could not be put back. One kind of refusal was also taken for a timeout, and so reached only one handle.

## The fix

Each of those raises a count in [the inode's record](../a-record-of-losses.md), before the lock leaves or a sync has its answer.

## The cost

The record may take one block, from the reserve.

## The test

[`fsync-hides-other-nodes-refused-store`](../../tests/bugs/lost/fsync-hides-other-nodes-refused-store.py). It now brings the pages in before it fills the volume, since [a later fault fails](mapped-store-lost-on-full-volume.md).
