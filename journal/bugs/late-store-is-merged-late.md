+++
status = "open"
class = "lost-data"
grave = true
issue = "**A store to a pinned page reaches the file late, and can undo a later truncate, or all or part of a later write, though those were synced.** This follows a direct read into a mapping. If the write left the store's sectors just as they had been, the store is merged over it, so the file can hold a mixture of sectors that nobody wrote, with no error. Other nodes read the old bytes for about a second, or for as long as the store's node is paused, and a sync can fail though the store was kept. Read into a private buffer."
races = ["late-store-is-merged-late"]
+++

# A store to a pinned page reaches the file late, and can undo a later change

## How it shows

After a direct read into a mapping, a store to a pinned page is seen a second late, can win over a later write of the old bytes, can be mixed with a later write that changes only other sectors, or fails a sync though it was kept. Read into a private buffer.

[An outside recorder](../promise-checks.md) has shown two further cases, once each. With the seed 6575811, such a store outlived another node's truncate, and was in the file once that had grown again.
With the seed 56848333, the node's daemon was paused before it had merged the store, and was not fenced. Other nodes read the old bytes until it woke, 36 s later.

A mixture within a sector [has been cured](late-store-mixes-with-write.md), but one of whole sectors remains. A page is all dots, and a direct read of a whole page into its mapping changes only the first two bytes.
After that has returned, another node writes a whole page that changes only the last two, and syncs it. `msync` returns 0, and the file has both changes, which is a page that nobody wrote.

## The cause

Such a store is found by comparing a retained page with what was written back, at a sync or once a second. Past a limit of 4 to 64 MiB, the pages are given up and the next sync fails.
The store is merged if the file still has the bytes that it replaced. So a later write or truncate that puts those very bytes back goes unnoticed, and is undone even if it was synced.
`LateStore::merge_into` sees only which bytes each of the two changed. So a write of other data goes unnoticed too, if it leaves the page as it was from the first sector that the store changed to the last.
That is likely only where the store changes few bytes, as in a sparse table. The failed sync is by reading.

The background is in [A store to a pinned page was lost](pinned-page-loses-store.md).

## What was tried

**Keeping the lock until the store is in the file.** This was built, and [taken out again](waiting-for-pins-stalls-a-node.md). A recall or a fill of a page that had been written back searched the threads of the file's users,
waited up to 0.5 s for a direct read into it, and merged the store. If the read outlasted that, the node asked for the lock again at once, so that the next to want the page had to call it back.

| Stale reads on a second node | Without it | With the wait | And asking again |
|---|---|---|---|
| Direct reads of one sector | 15 of 1,331 | 0 of 1,074 | 0 of 949 |
| Direct reads of 16 pages | 60 of 427 | 72 of 203 | 4 of 138 |

It did nothing for AIO or `io_uring`. It made every mapped file slow beside busy threads, and let a user stall a node, which is worse than this bug.

**No exact cure exists for a long pin.** A program can let its read end only once another node has loaded from the page. That load needs the lock, a later one runs no code of ours,
and the end of the read sends no request: `unpin_user_pages` and `bio_release_pages` call no file system for a page that has left its file. So the first load must fail, or the second can be stale.

No fix is left to try for the lateness. A short pin can only be found by watching threads, and a recall must not wait for that.

**The mixture that remains looks exactly like a store beside a write.** A read of the first sector and a write of the last leave the same frame and the same page, and then both must be kept.
Refusing the merge if anything in the page has changed would end the mixture, but drop that store, which `long-pin-loses-store` forbids. It would not notice a write of just the old bytes either.
To tell the cases apart, every node would have to record the range of each write for as long as any other retains the page. That is a change of protocol, has not been built, and would still miss stores through mappings.

## The test

[`late-store-is-merged-late`](../../tests/bugs/lost/late-store-is-merged-late.py) is expected to fail. It shows the stale read, which [an outside recorder](../promise-checks.md) has seen too, and the mixture of sectors.
