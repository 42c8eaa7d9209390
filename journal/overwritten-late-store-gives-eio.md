# A sync or a `close` gives `EIO`, mostly though nothing is lost

**This bug is open.**

## How it shows

A sync or a `close` gives `EIO`, mostly though nothing is lost, if another node overwrites the bytes of a read into a mapping that goes by AIO or `io_uring`, takes half a second, or spans pages that others are using. Read into a private buffer.

Each handle that is open for writing on that node gives the error once, and so does `syncfs`.

## The cause

A late store is merged only if the file still has the bytes that were written back. If it has not, the daemon cannot tell whether the store or the other write came first, so it reports a loss.

## What was tried

[Merging the store before the lock leaves](short-pin-is-merged-late.md) ended the error for short reads of one page, and for most others that have ended when the other node writes.

The rest cannot go without losing stores in silence. The other node may have read the old bytes and written what it made of them, as a swap in [an outside record](promise-checks.md) did. Then the store came second, and letting the write win loses it.
The file looks the same after a write that came second. So the only fix left to try is that of [the stale read](late-store-is-merged-late.md#what-was-tried).

## The test

[`queued-read-is-merged-late`](../tests/bugs/lost/queued-read-is-merged-late.py) is expected to fail. [`overwritten-late-store-gives-eio`](../tests/bugs/wrong/overwritten-late-store-gives-eio.py) has a read that outlasts the wait, and now seldom shows the bug.
