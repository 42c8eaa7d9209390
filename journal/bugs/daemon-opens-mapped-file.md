+++
status = "open"
class = "wrong-data"
issue = "**inotify can report an open and a read-only close of a mapped file that no program made**, after a direct read into a page that has left the cache, and before Linux 6.16 at each fault on a writable mapping. A write lease then breaks, and an on-access virus scanner can stall the node. Watch only `IN_CLOSE_WRITE`, and before 6.16 exclude the volume from scanning."
scripts = ["daemon-opens-mapped-file"]
+++

# The daemon still opens a mapped file in two cases

## How it shows

This is what is left of [the false close](mapping-gives-false-close-event.md), [the broken lease](store-breaks-own-lease.md) and [the scanner's stall](scanner-stalls-node.md). The script shows the event after a merge. The rest is by reading.

## The cause

- A store to a pinned page that has left the cache is merged by a fill of that page, and only an open file can cause a fill. An ordinary store is taken for one if it races with a recall or a write of its page.
- A kernel that writes back from copies gives no other way to [catch a page](../waiting-for-copies.md#pins).

## What was considered

The daemon could merge without a fill, under the page's lock. It would have to keep the kernel's own fills of that page out meanwhile, which a fill does by itself. That was not built.

## The test

[`daemon-opens-mapped-file`](../../tests/bugs/wrong/daemon-opens-mapped-file.py) is expected to fail.
