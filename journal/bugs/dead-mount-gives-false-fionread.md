+++
status = "fixed"
+++

# `FIONREAD` gave zero or less on a node without a lease

## How it showed

Once a node's daemon had died, `FIONREAD` on a file that was still open there gave minus the handle's position. [A check of the promises](../promise-checks.md) met it with the seeds
18721912 and 18721919. A later one got zero from a live node that had no lease (seed 54642672), and from a fenced one just after it had rejoined (seed 54642656).

## The cause

The kernel answers `FIONREAD` from its own size, and sends no request. Such a node's ends are [hidden](../telling-readers-of-growth.md) behind a size of 2^62, so that `sendfile` cannot stop at an old one.
The answer is an `int`, which keeps none of that.

## The fix

The hidden size is now 2^62 plus the low 32 bits of the true one, so the `int` is what it was before (`supervisor/ends.rs`). The daemon keeps each open file's size on the supervisor's board.

## The test

`dead-mount-gives-false-fionread` and `hidden-end-spoils-fionread` in `tests/bugs/wrong`. The second also pauses a daemon, and has either node grow or shrink the files first.

## The cost

By reading: a few stores to shared memory for each change of an open file's size.

## What is left

[The count leaves out later changes by other nodes](dead-mount-gives-old-fionread.md).

## Attempts to break it

Two nodes changed 150 open files at random, by writes, appends, truncates and allocations on both sides of 4 GiB, and one daemon was paused five times.
Of the counts that were printed, none changed when its end was hidden. But 22 of 750 were wrong, since [ends stayed hidden after an earlier pause](end-stays-hidden-after-lapse.md). That is fixed.
