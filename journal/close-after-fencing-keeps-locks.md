# A `close` that fails keeps its `fcntl` locks

**This bug is open.**

## How it shows

A `close` that fails keeps its `fcntl` locks if a fencing cut an earlier writeback of that file short. Unlock before closing.

## The cause

Such a writeback still fails, and the kernel can keep the error for a later `close`, which then sends no flush. This is by reading.

The background is in [A `close` that failed and kept its locks](close-that-fails-keeps-lock.md).

## What was tried

Every other writeback is now answered with success, and its loss reported at the flush.

## The test

None has been written yet. A fencing must come in the middle of a writeback, and a lock be taken and closed afterwards. Two scripts that fenced a node while the store was stopped did not show it.
