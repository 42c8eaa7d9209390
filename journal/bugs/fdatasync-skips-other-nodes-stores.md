+++
status = "fixed"
+++

# `msync` and `fdatasync` left out other nodes' stores to a mapping

## How it showed

An independent tester of suspected losses found it, on release 0.5.0. Workers on two nodes mapped one file. One stored a result, and the other confirmed the file with `msync` or `fdatasync`. The first node crashed, and the result was gone.

## The cause

`Session::sync` did not call the file's storers for an `fdatasync` through a handle that had asked for a page. That was [chosen for speed](fsync-misses-store-after-one-open.md).

## The fix

Every sync of a file calls its storers. The syncs that reach the host during one round of calls share the next, or else a frame that every node syncs would cost the square of their number.

## The cost

A sync of a hot file takes every node's writable pages of it away. It needs the host, and waits for a storer that is silent until that is fenced. [The record of losses](../a-record-of-losses.md#what-it-costs) has the figures.
For a tile's `msync` that made the main job collapse, so such a call now [goes by its pages' locks](../syncing-a-tile.md).

## The test

[`fdatasync-skips-other-nodes-stores`](../../tests/bugs/lost/fdatasync-skips-other-nodes-stores.py).
