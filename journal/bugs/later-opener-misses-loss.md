+++
status = "fixed"
+++

# A node that opened a file after another's lost store was not told

Found while making the fix that is named below.

## How it showed

It is what [the fix of a wider bug](sync-hides-other-nodes-loss.md) had left. One node stored to a file and crashed. Another then opened it, and its `fsync` gave 0.

## The cause

A sync compared the inode's counts with those from the file's opening. A node entered itself in the record only if another had the file open.

## The fix

A node enters itself before any writable page, and withdraws as the file's last mapper closes it. [The record](../a-record-of-losses.md) also says how many losses a sync has reported, and a new opener starts from that. A truncate to nothing counts as a report.

Every fencing of a mapper would then have failed that mapper's own next sync. So the record names its last dead writer and storer, and a daemon passes over an earlier incarnation of its own, whose true losses it knows.
It does so only if that death is the only news, and was counted alone. Otherwise it could cancel another node's loss.

Before Linux 6.6 an `mmap` keeps cached pages, so there an open for reading and writing enters the node again. That also lists the file in `/run`, which by reading it had escaped. No test shows this part, since newer kernels drop the pages.

As on a local disk, these are not told: [a plain write to a file that no other node has open](lone-writer-hides-loss.md), and [a later opener that writes](later-writer-misses-loss.md).

## The cost

A commit at a file's first writable fault, and one at its last close. [The figures](../a-record-of-losses.md#what-it-costs). The first fault on a hole now waits while the disk is away.
The first collector's sync after a crash [can be a false alarm](dead-mapper-fails-others-sync.md) for a file that only the dead node had open.

## The test

[`later-opener-misses-loss`](../../tests/bugs/lost/later-opener-misses-loss.py), unchanged, and [`untold-loss-reaches-one-collector`](../../tests/bugs/lost/untold-loss-reaches-one-collector.py) for who must not be told.
