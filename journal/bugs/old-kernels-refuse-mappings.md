+++
status = "fixed"
+++

# Shared writable mappings were refused on older kernels

## How it showed

`mmap` gave `ENODEV` before 6.18, so no render task ended on any kernel that a studio has. `status` said that all was well.

## The cause

There [`syncfs` does not reach the node](syncfs-without-loop-device.md), so it would confirm stores that a crash can lose. Before 6.16 [a recall could lose them too](old-kernels-writeback.md).
Before 6.6 the kernel cannot map [a handle that bypasses the page cache](../a-lock-for-each-page.md) shared at all.

## The fix

[A bell](../a-bell-for-sync.md) and [a wait for copies](../waiting-for-copies.md) cure the first two. [Cached handles](../writing-through-the-cache.md) cure the third.

## The test

[`sharing.sh`](../../tests/guest/sharing.sh) and [`syncs.sh`](../../tests/guest/syncs.sh), on Linux 6.1 and 6.12.
