# A repair of a full volume can be refused, or be unsafe to interrupt

**This bug is open.**

## How it shows

When no block is free, a repair is refused if it needs a node for the names that it adds to `/lost+found`. It damages the volume if it is interrupted, and its new trees are too large for one journal (16 MiB on a large volume).
Do not interrupt a repair that warns of this.

## The cause

A repair is safe to interrupt because new trees go to free blocks. With none, they go over the old trees.

The background is in [Repairing a volume](repairing-a-volume.md).

## What was tried

The journals are empty by then, so the repair now first writes all its new trees and inodes as one record in that of slot 0. If it is cut short, the next repair replays that.
This costs two more writes of those blocks, and only on a volume with no free block. It has ended the damage for every repair that fits.

A repair was also refused when a new tree came out larger than the old. Items now go in by the order of their keys, which fills every node.

Spare blocks that only a repair may use have not been tried. No fixed number would be enough for every lost directory. Nor has using the blocks that are marked but have no owner any more, such as the lost directory's own.

## The test

`a_repair_with_no_free_block_can_be_cut_short`, in `crates/format/tests/format/repairing.rs`, tests what has been mended, and the test after it that a larger repair warns, and is not refused.
[`repair-of-full-volume`](../tests/bugs/wrong/repair-of-full-volume.py) is expected to fail, and shows the refusal.
