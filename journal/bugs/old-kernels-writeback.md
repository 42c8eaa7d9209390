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

Such a kernel is no longer allowed shared writable mappings, so none of its pages is ever dirty (`kernel/handshake.rs`). The workaround is deleted.

## The test

`old-kernels-writeback` in `tests/bugs/lost` tells the nodes that their kernel is old, and tries each way to a writable page. It does not run an old kernel.

## The cost

[Those mappings are refused](old-kernels-refuse-mappings.md) on kernels from 6.6 on that had them.
