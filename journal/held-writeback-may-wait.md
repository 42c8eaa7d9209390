# Writeback could wait for good

**This bug is open.**

## How it shows

Writeback could wait for good if hundreds of held requests come just before it, and none after. Any read ahead or close on the node frees it.

## The cause

Raising the limit of the kernel's queue does not itself start a request that was held back. This is by reading, and has not been seen.

The background is in [A short queue in the kernel](a-short-queue-in-the-kernel.md).

## What was tried

Nothing has been tried. The daemon could cause a request after each raise.

## The test

None has been written yet. It has never been seen, and the simulator's kernel does not model that queue's limit.
