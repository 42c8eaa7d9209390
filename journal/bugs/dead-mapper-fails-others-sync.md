+++
status = "open"
class = "false-errors"
issue = "**A node's crash can fail one sync on other nodes though nothing was lost**, if it had a page of that file while that was open there for reading and writing, or had written to it in its last 2 s without a sync. Check the file, and sync again."
scripts = ["dead-mapper-fails-others-sync"]
+++

# A dead node's clean pages fail another node's sync

Found while making the fix that is named below.

## How it shows

It is the price of [telling other nodes of a loss](sync-hides-other-nodes-loss.md).

The page need not have come through that handle. In [a check of the promises](../promise-checks.md), a node that had the file open with `O_RDWR` only loaded from a private mapping of another, read-only handle.
It was frozen, and a healthy node's `msync` gave `EIO` just after the fencing.

## The cause

A store sends no request, so nobody can know whether a dead node's writable page was dirty. A write can also be saved by another file's commit before its node has withdrawn from the record.

## What was tried

A node withdraws at each sync, as its lock leaves, and every 2 s, unless it still has writable pages. A sync of a hot file takes those away. A timer that did so [was undone](crash-kills-other-nodes-mappers.md#what-was-tried).
It also withdraws as the file's last mapper closes it. Since [later openers are told](later-opener-misses-loss.md), the alarm can reach the first of those who writes nothing.

No cure is possible for a machine that loses power. Two runs that differ only in one store to a cached page send the same messages and write the same disk, and one of them has a loss.

After a daemon's crash its supervisor does see which pages come down dirty. It could tell the node that fences, and the view could carry the list. That was not built.
It would have to account for pinned pages, and for writebacks that the daemon had read, or it would hide true losses.

## The test

[`dead-mapper-fails-others-sync`](../../tests/bugs/wrong/dead-mapper-fails-others-sync.py) is expected to fail.
