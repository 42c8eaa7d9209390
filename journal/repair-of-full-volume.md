# A repair is refused, or damages the volume if it is interrupted

**This bug is open.**

## How it shows

A repair is refused, or damages the volume if it is interrupted when no block is free. Do not interrupt a repair that warns of this.

## The cause

A repair is safe to interrupt because new trees go to free blocks. With none, they go over the old trees, and trees that need more nodes than before cannot be written at all.

The background is in [Repairing a volume](repairing-a-volume.md).

## What was tried

Counts are mended without a new tree, and shared blocks become holes. Spare blocks that only a repair may use have not been tried.

## The test

None has been written yet. It needs a volume whose reserve is used up too, a damaged tree, and a power cut at a chosen write.
