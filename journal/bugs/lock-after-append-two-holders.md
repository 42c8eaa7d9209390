+++
status = "fixed"
+++

# A lock from the position after an append covered the wrong bytes

## How it showed

A program appended a record, and locked it from `SEEK_CUR`, as `lockf` does. Another node had appended just before, and could then lock the same record.

## The cause

The kernel counts from the file position, which it [sets before it knows where an append will land](append-position-is-wrong.md).

## The fix

A handle is *astray* from an append that lands elsewhere than the kernel believes, until the next one that does not and that moves the position. The daemon [sees which locks are from `SEEK_CUR`](lock-from-end-two-holders.md),
and gives those `ENOLCK` on such a handle. It cannot move them instead: it hears of no seek, so it cannot tell a position that stems from the append from one that the program has chosen since.
A range that comes out as the whole file is let through, since it covers whatever was meant.

## The test

[`lock-after-append-two-holders`](../../tests/bugs/lost/lock-after-append-two-holders.py), and [`relative-lock-is-misplaced`](../../tests/bugs/lost/relative-lock-is-misplaced.py), whose appends race.

## The cost

Availability: such a lock is refused even if the program has since set the position with `SEEK_SET`. Ranges from `SEEK_SET` and `SEEK_END` always work.

## Attempts to break it

A `pwrite` through a handle that appends moves no position, but counted as the next append. In 183 of 183 tries a lock from the wrong position was then let through.
The daemon now looks at the caller before it clears the mark, which costs one look after each lost race. `relative-lock-is-misplaced` has this case.
