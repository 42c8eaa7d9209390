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

[`flood-without-fusectl`](../tests/bugs/users/flood-without-fusectl.py) is expected to fail, though it may pass by chance. A seccomp filter denies the daemon `fusectl`, and the user shares the daemon's core too.
