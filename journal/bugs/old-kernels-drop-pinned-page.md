+++
status = "fixed"
+++

# A page could go before it was retained

## How it showed

On Linux 6.12, a page of a mapping was pinned, written back and dropped by a second `mmap`, all before the daemon had run. The pin's store then landed, `fsync` gave 0, and the file had its old bytes.

## The cause

Those kernels [write from a copy](../waiting-for-copies.md), so an unanswered writeback does not keep the page in the cache. The daemon then failed the sync only if a user of the file had an `O_DIRECT` file open.

## The fix

There the daemon takes each writable page's frame as it is filled (`pages::catches`). If a page that it has missed is gone at its writeback, the next sync always fails.
[The options and the cost](../waiting-for-copies.md#pins).

## The test

`guest/pins`, which failed before.
