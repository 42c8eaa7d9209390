+++
status = "fixed"
+++

# A fault just after another node's large `fallocate` sets no room aside

Found by an independent tester of the fix for [stores on a full volume](mapped-store-lost-on-full-volume.md).

## How it shows

One node allocates all but 2 MiB of the volume. When that has returned, a job on another maps a sparse file, fills 8 MiB and ends with 0. Only 1 MiB is kept.

It showed in 4 of 8 runs, and in 0 of 3 with a wait of 10 s. After a volume was filled until `ENOSPC` it showed in 2 of 12, and nothing was kept. It takes no fault.
It breaks P19, and the rule that a fault takes its room at once when under an eighth is free. Release 0.5.0 has it too. Unlike [the known remainder](cached-hole-loses-store.md), the room had gone before the pages came.

## The cause

The counts of other nodes' usage lag, so the test for a shortage fell back on whether this node had a group with room. One free block satisfied that, and nothing used it up, since the faults took none.

## The fix

That test is gone: [every hole that is handed out writable is lent a block](../lending-blocks-to-holes.md).

## The cost

That of [lending](../lending-blocks-to-holes.md#the-cost).

## The test

[`sudden-fill-loses-store`](../../tests/bugs/lost/sudden-fill-loses-store.py).
