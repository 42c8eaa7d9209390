+++
status = "fixed"
+++

# Every node emptied its cache when the store was away

## How it showed

Every node emptied its cache if the store was away for over a second, which stalled a busy farm for 16 s.

## The cause

A node could not tell a dead store from its own cut link, so it had to drop its pages before its lease ended.

## What was tried

A lease of 4 s rode out 3 s in a trial, but doubled the wait for a killed node.

A second trial let a node whose renewal was 0.2 s late take a lease from etcd: a master confirmed that the stored view still had it live. The script's cache then survived, and 480 seeds of `files` passed.
But such a node never sees its [notice](../shortening-the-stall.md), so by reading its locks can move while it still has that lease. With notices ignored, a silent node cost the others 7.1 s in place of 5, and three tests of those limits failed.
And by reading it is still unsafe: if etcd goes back to a backup, it vouches for a node that has been fenced and replayed, and that node serves old pages for as long as it cannot reach the disk.
It was thrown away, and we wrote that no fix was left to try, since only the disk knows who has been fenced. That was wrong: the fencer knows too, and can tell the masters.

## The fix

[The masters bridge the lease](../a-lease-that-masters-bridge.md) for up to 30 s.

## The tests

[`store-restart-empties-caches`](../../tests/bugs/stuck/store-restart-empties-caches.py) pauses the store for 2 s, and
[`long-outage-costs-only-the-wait`](../../tests/bugs/stuck/long-outage-costs-only-the-wait.py) kills it for 20 s under load.
