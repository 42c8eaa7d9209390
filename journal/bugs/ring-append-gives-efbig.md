+++
status = "fixed"
+++

# A ring's append to a short file gives `EFBIG`

## How it shows

[The outside recorder](../promise-checks.md#at-6bec3afe) met it once (seed 29377598). A node had been paused for 2 s, and was not fenced for that. A ring's append of 24 bytes began 20 ms after it woke, and gave `EFBIG`.

## The cause

The append met [a hidden end](fencing-hides-end-at-once.md), and so came with an offset of 2^62. [The cure for writes at that offset](far-ring-write-is-appended.md) refuses those for good, and foresaw this.
But a program will not try again after `EFBIG`, as it would after `EAGAIN`.

## The fix

For 25 s after a node has hidden any end, a write in doubt at such an offset gives `EAGAIN`, like [any other write in doubt](racing-ring-write-is-in-doubt.md). The kernel has the true size by then, so the next try is appended.

## The test

[`ring-append-gives-efbig`](../../tests/bugs/wrong/ring-append-gives-efbig.py) gave `EFBIG` without the fix.

## The cost

By reading, a ring's write that really is at 2^62 gives `EAGAIN` in those 25 s, and `EFBIG` only afterwards.
