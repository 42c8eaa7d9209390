# A store to a pinned page is seen up to a second late, or can win over a later write of the old bytes

**This bug is open.**

## How it shows

A store to a pinned page is seen up to a second late, or can win over a later write of the old bytes, after a read into a mapping by AIO or `io_uring`, and rarely after a direct read that takes half a second or spans pages that others are using. Read into a private buffer.

## The cause

A recall [waits for a call that has its page pinned](short-pin-is-merged-late.md), but not for every one.

- No thread shows an asynchronous read, and an `ioctl` is not looked into. Nor is a process that has inherited a mapping, and has caused no fill.
- A read that takes long, or that faults on a later page, loses the lock until its node has asked for it again. If it ends in that gap, the lock's holder has the old bytes for a moment.
- Another thread of the same node can fault the page in again beside such a read. Loads then show the old bytes until the next merge.

Such a store is found by comparing [a retained page](pinned-page-loses-store.md), at a call on its own node or once a second.

## What was tried

Waiting, and asking for the lock again, ended the bug for short reads of one page. For reads of 16 pages under contention, it went from 14 in 100 to between 1 and 3.

**No exact cure exists for a long pin.** A program can let its read end only once another node has loaded from the page. That load needs the lock, a later one runs no code of ours,
and the end of the read sends no request: `unpin_user_pages` and `bio_release_pages` call no file system for a page that has left its file. So the first load must fail, or the second can be stale.

A fix is left to try for asynchronous reads: to ask for the lock again while a user of the file has a context for them, and the kernel counts a pin.
By reading, each recall would then refresh that count on every processor, and on a machine with lasting pins such a program's pages would never stay on another node.

## The test

[`queued-read-is-merged-late`](../tests/bugs/lost/queued-read-is-merged-late.py) is expected to fail. [`late-store-is-merged-late`](../tests/bugs/lost/late-store-is-merged-late.py) has a read that outlasts the wait, and now shows the bug only if that ends in the gap.
