+++
status = "fixed"
+++

# A punch wiped a store to a partly punched page, and `fsync` succeeded

## How it showed

It was known by reading. On release 0.5.0 the test saw 136 stores wiped in 842 punches, 31 of them in silence.

## The cause

A fault got the punch's zeros before the kernel had wiped the range. The kernel counts the dirty pages that it drops, but not an edge that it zeroes.

## The fix

[Every mapper of the range is detained](../detaining-a-late-fault.md) before any of its pages is handed out. If one cannot be, and an edge is handed out, the next sync fails.

## The cost

[A mapper's `epoll_wait` can give `EINTR`](punch-interrupts-mappers-wait.md). Under a debugger, that sync can fail though nothing is lost.

## The test

[`punch-zeroes-edge-store`](../../tests/bugs/lost/punch-zeroes-edge-store.py) saw no wipe and no failed sync in 2,000 punches.
