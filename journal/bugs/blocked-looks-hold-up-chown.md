+++
status = "fixed"
+++

# A `chown` waited behind another node's blocked reads of memory

## How it showed

Programs under 128 user numbers blocked some hundreds of one daemon's threads. A `chown` on another node then took 20 s.

## The cause

Each node [gives its kernel the new owner](../late-replies-and-old-modes.md) with a `stat`, which ran in the same pool of threads that read callers' memory. Such a read blocks for as long as its program likes.
Each user number may have eight under way, and a large pool grows slowly, so the `stat` queued behind them.

## The fix

Reads of memory have a pool of their own, `Lane::Memory`.

## The test

[`blocked-looks-hold-up-chown`](../../tests/bugs/users/blocked-looks-hold-up-chown.py). It holds the reads with a filter, and not with memory that really stalls.

## The cost

By reading: up to 1,024 more threads while so many are blocked.

## What is left

Somebody with that many user numbers still delayed other users' calls on the same node, which [has since been cured](blocked-looks-hold-up-locks.md).

## Attempts to break it

By reading only, and no loss or hang was found. All three kinds of look keep their time limits. Users who fill the new pool can still make other users' looks on that node run out of time.
