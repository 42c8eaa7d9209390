+++
status = "open"
class = "wrong-data"
issue = "**Before Linux 6.16, inotify reports an open and a read-only close that no program made** at each fault on a writable mapping. A write lease then breaks, and an on-access virus scanner can stall the node. Watch only `IN_CLOSE_WRITE`, and exclude the volume from scanning, or use a newer kernel."
no_test_yet = "It needs a guest with a watch on a file, and a fault on a writable mapping of that."
+++

# Before Linux 6.16, the daemon opens a mapped file

This is what is left of [the false close](mapping-gives-false-close-event.md), [the broken lease](store-breaks-own-lease.md) and [the scanner's stall](scanner-stalls-node.md).

## What is fixed

From 6.16 on, the daemon opened a file to merge a store to a pinned page that had left the cache. Only a fill could merge, and only an open file can cause a fill.

It now does what that fill would (`merge_without_a_fill`). It recalls the page and fetches it. If the kernel neither has the page nor is waiting for it, it merges in the same poll, and lists the write in the backlog, for which later fills and recalls wait.
A fill that comes first does the merge itself.

[`daemon-opens-mapped-file`](../../tests/bugs/wrong/daemon-opens-mapped-file.py) is the test of that.

## What is left

A kernel that writes back from copies makes us [catch each writable page](../waiting-for-copies.md#pins), through an open file. That is by reading.

| Idea | Against it |
|---|---|
| Catch the page by `RETRIEVE` before its fill is answered | Debian's 6.12 passes over a page that is not up to date, by its source |
| The same just after the answer | The reply waits in the queue of requests, so programs get a long start. Each miss fails a sync |
| Take the file from a `fanotify` permission event, whose descriptor causes no events, and deny the open behind it | It still breaks leases, and needs a kernel that has those events |

None was built, so this is no proven limit.
