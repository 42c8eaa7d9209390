+++
status = "open"
class = "hangs"
issue = "**Every node empties its cache, which stalled a busy farm for 16 s**, if the store is away for over a second. Restart the store at a quiet time."
races = ["store-restart-empties-caches"]
+++

# Every node empties its cache, which stalled a busy farm for 16 s

## How it shows

Every node empties its cache, which stalled a busy farm for 16 s, if the store is away for over a second. Restart the store at a quiet time.

## The cause

A node cannot tell a dead store from its own cut link, so it must drop its pages before its lease ends.

The background is in [Hiding the store's restarts, and refusing one that went back in time](../hiding-store-restarts.md).

## What was tried

A lease of 4 s rode out 3 s in a trial, but doubled the wait for a killed node.

A second trial let a node whose renewal was 0.2 s late take a lease from etcd: a master confirmed that the stored view still had it live. The script's cache then survived, and 480 seeds of `files` passed.
But such a node never sees its [notice](../shortening-the-stall.md), so by reading its locks can move while it still has that lease. With notices ignored, a silent node cost the others 7.1 s in place of 5, and three tests of those limits failed.
And by reading it is still unsafe: if etcd goes back to a backup, it vouches for a node that has been fenced and replayed, and that node serves old pages for as long as it cannot reach the disk.
It was thrown away, since it trades a stall for stale reads. Only the disk knows who has been fenced, so no fix is left to try.

## The test

[`store-restart-empties-caches`](../../tests/bugs/stuck/store-restart-empties-caches.py) is expected to fail.
