# Stores to mappings may be lost

**This bug is open.**

## How it shows

Stores to mappings may be lost before Linux 6.16, where they rest on a workaround that has never run there. Use Linux 6.18 or newer.

## The cause

Those kernels do not wait for a page's writeback when they drop it, so the daemon has a barrier of its own. No loss has been seen, but it has been run only on newer kernels.

The background is in [Recalling pages from the kernel](recalling-pages.md).

## What was tried

Nothing has been tried.

## The test

No test on one machine can show it. It needs a kernel before Linux 6.16.
