+++
status = "fixed"
+++

# A store whose disk had stopped got the one busy node fenced

## How it showed

The store's own disk took no write for 10 s, while the host's cache went on answering reads. The one node that was syncing was fenced after 7 s, because "its flushes stall, and others' do not", and its `fsync` gave `EIO`.

## The cause

[The fix for a node whose flushes alone stall](own-flushes-stall.md) caused it. It has the others flush their lease's connection, and took it that this always has something new to make durable.
When renewals are stuck too it has not, and the store answers such a flush without touching its disk. A member that has no slot yet writes no renewals either.
The simulator's disk holds back every flush, even an empty one, so it could not show this.

## The fix

A node makes a flush for comparison only if it has written a renewal since it began the last.

## The test

`tests/bugs/stuck/frozen-store-disk-fences-writer.py`. It showed the bug in three runs of three without the fix.

## The cost

By reading: a node's own stall is proven only while the others renew at least once a second, so with a lease of over 4 s it may go unproven.
