+++
status = "open"
class = "lost-data"
issue = "**Just after another node's `fallocate` has nearly filled the volume, stores into holes get no `SIGBUS` and are dropped.** Call `fallocate` first."
races = ["sudden-fill-loses-store"]
+++

# A fault just after another node's large `fallocate` sets no room aside

Found by an independent tester of the fix for [stores on a full volume](mapped-store-lost-on-full-volume.md).

## How it shows

One node allocates all but 2 MiB of the volume. When that has returned, a job on another maps a sparse file, fills 8 MiB and ends with 0. Only 1 MiB is kept.

It showed in 4 of 8 runs, and in 0 of 3 with a wait of 10 s. After a volume was filled until `ENOSPC` it showed in 2 of 12, and nothing was kept. It takes no fault.
It breaks P19, and the rule that a fault takes its room at once when under an eighth is free. Release 0.5.0 has it too. Unlike [the known remainder](cached-hole-loses-store.md), the room had gone before the pages came.

## The cause

By reading: the counts of other nodes' usage lag, so `is_short_of_room` in `crates/fs/src/calls/data/holes.rs` falls back on whether this node has a group with room. One free block satisfies that, and nothing uses it up, since the faults take none. In one run `statfs` gave exactly one free block.

## What is left to try

Count the volume as short unless the node's own groups have ample room, which must exceed what its writable holes may need.

## The test

[`sudden-fill-loses-store`](../../tests/bugs/lost/sudden-fill-loses-store.py) shows it in some runs.
