+++
status = "fixed"
about = "`sendfile` and mappings missed a log's last appends after its host had crashed"
+++

# `sendfile` and mappings missed a crashed host's last appends

## How it showed

A log's host committed an append and died. Others could then see the append, but `sendfile` on a node that had the log open gave the old end, until that node's next `stat` or the next growth.

## The cause

A host commits first, and then [tells the watchers](../telling-readers-of-growth.md). If it dies in between, that is left to the next host, and there is none if the deferral ends first.

## The fix

When a dead member leaves the view, each node [reviews the size](fionread-gives-old-size.md) of every file that it has open without the lock. It does not know who hosted what, so it asks about all.

## The test

`tests/bugs/lost/crashed-host-leaves-old-end.py`. The first call after the crash must end the deferral, or it makes its node the host.

## The cost

By reading: after each recovery, every node makes one lock request, or one call to a host, for each such file, 64 at a time.

## What is left

Nothing makes other nodes wait for a review. So by reading, one of them can see the unconfirmed append a moment sooner than the watcher's `sendfile`, just as the recovery ends.
The README lists that with [the other moments at which a size is old](fionread-beside-truncate.md).

## Attempts to break it

Two nodes each held 15,000 files open that a third had then grown, and a fourth, which had a shared log open for appending, was paused until it was fenced. No call failed.
Appends to the log waited for 6.0 s at most, and no create, or append to one of the open files, took 0.1 s.
