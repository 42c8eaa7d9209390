+++
status = "fixed"
+++

# Before Linux 6.16, stores to mappings rested on a workaround that had never run there

## How it showed

It was found by reading. No loss was seen.

## The cause

Those kernels drop a page without waiting for its writeback, so a lock could move while a store was on its way to the daemon. The daemon read each page back to wait for it,
and that had been run only on newer kernels, which do not need it.

## The fix

At first such kernels [were refused the mappings](old-kernels-refuse-mappings.md). Now a recall [waits for the copies](../waiting-for-copies.md).

## The test

`additions` in [`sharing.sh`](../../tests/guest/sharing.sh), on Linux 6.1 and 6.12, and the simulator's `old-sizes`.
