+++
status = "limit"
class = "wrong-data"
issue = "**What a direct read puts into a shared mapping can be seen late**, if the page left the cache during that read. Other nodes read the old bytes for about a second, or for as long as the reading node is paused. So does its own mapping, if the page was used again during the read. Call `msync` first, or read into a private buffer."
races = ["late-store-is-merged-late"]
+++

# A store to a pinned page reaches the file late

## How it shows

After a direct read into a mapping, a store to a pinned page is seen a second late. [An outside recorder](../promise-checks.md) saw it with the seed 56848333, when the node's daemon was paused before it had merged the store, and was not fenced.
Other nodes read the old bytes until it woke, 36 s later. By reading, another node's `fsync` does not cover the store until then either.

Such a store could also [undo a later change](late-store-undoes-synced-change.md), which has been cured.

## The cause

It is found by comparing a retained page with what was written back: at a fill, a read, a write or a sync, before the page's lock leaves, and once a second. One that lands after the lock has left is announced by nothing.

The background is in [A store to a pinned page was lost](pinned-page-loses-store.md).

## What was tried

**Keeping the lock until the store is in the file.** This was built, and [taken out again](waiting-for-pins-stalls-a-node.md). A recall or a fill of a page that had been written back searched the threads of the file's users,
waited up to 0.5 s for a direct read into it, and merged the store. If the read outlasted that, the node asked for the lock again at once, so that the next to want the page had to call it back.

| Stale reads on a second node | Without it | With the wait | And asking again |
|---|---|---|---|
| Direct reads of one sector | 15 of 1,331 | 0 of 1,074 | 0 of 949 |
| Direct reads of 16 pages | 60 of 427 | 72 of 203 | 4 of 138 |

It did nothing for AIO or `io_uring`. It made every mapped file slow beside busy threads, and let a user stall a node, which is worse than this bug.

## Why it is a limit

**No exact cure exists for a long pin.** A program can let its read end only once another node has loaded from the page. That load needs the lock, a later one runs no code of ours,
and the end of the read sends no request: `unpin_user_pages` and `bio_release_pages` call no file system for a page that has left its file. So the first load must fail, or the second can be stale.

Failing the first load is no way out either: [nothing says which pages are pinned](unseen-pin-loses-store.md#why-it-is-a-limit), so every load of a page that another node had stored to would have to fail.
[Taking the page from the write-back itself](../splicing-write-backs.md) changes none of this, since the store is still announced by nothing.

A short pin can only be found by watching threads, and a recall must not wait for that.

**[Never merging](../when-a-late-store-may-be-merged.md)** was built too. The other node then reads the same old bytes, for good, and the store is lost with an error.

## The test

[`late-store-is-merged-late`](../../tests/bugs/lost/late-store-is-merged-late.py) is expected to fail.
