# A `close` that fails keeps its `fcntl` locks

**This bug is open.**

## How it shows

A `close` that fails keeps its `fcntl` locks if a fencing cut an earlier writeback of that file short. Unlock before closing.

## The cause

Such a writeback still fails, and the kernel can keep the error for a later `close`, which then sends no flush. The request fails as its `Call` is dropped.

The background is in [A `close` that failed and kept its locks](close-that-fails-keeps-lock.md).

## What was tried

Every other writeback is now answered with success, and its loss reported at the flush.

## The test

[`close-after-fencing-keeps-locks`](../tests/bugs/stuck/close-after-fencing-keeps-locks.py) is expected to fail. It starts a writeback every 20 ms while the disk stalls, so that the fencing meets some. It showed in 8 of 8 runs.
