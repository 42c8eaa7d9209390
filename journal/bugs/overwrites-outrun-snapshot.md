+++
status = "fixed"
+++

# Overwrites fill the store's host before anybody knows of a snapshot

## How it shows

`snapshots-fill-store-aborts` failed once in a whole run. Its overwrite gave `EIO` after 25 s, in place of `ENOSPC`, and the node logged "a commit waits for room".

## The cause

A snapshot makes overwrites take room, and shares the blocks of the store's reserve. The store noticed both only at its next checkpoint, up to a second later.
A node asked the store again after 4 MiB of new data or after a second, and overwrites did not count. So a node could overwrite for two seconds with nothing charged and no reserve.
That test leaves about 230 MiB, so it failed only when the machine was fast and both timers had just run.

## The fix

The store takes a new reserve as the snapshot's hold ends, before it admits a write. A node counts overwrites towards its 4 MiB.
So the rule that new data already had holds for all writes: what a node writes without asking fits in the reserve.

## The cost

One small request for each 4 MiB that a node overwrites.

## The test

[`overwrites-outrun-snapshot`](../../tests/bugs/stuck/overwrites-outrun-snapshot.py) leaves 90 MiB, and overwrites while the snapshot is taken.
