# A flood of reads ahead gets a node fenced

**This bug is open.**

## How it shows

A flood of reads ahead gets a node fenced if `fusectl` cannot be mounted. Heed the node's warning when it mounts.

## The cause

The kernel's queue can be kept short only through `fusectl`. Without it, a recall's writeback queues behind the flood.

The background is in [A short queue in the kernel](a-short-queue-in-the-kernel.md).

## What was tried

Nothing has been tried. Such a mount could be refused.

## The test

None has been written yet. The daemon must be denied `fusectl` alone, as a seccomp filter could do.
