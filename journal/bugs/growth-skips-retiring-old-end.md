+++
status = "fixed"
+++

# A second growth left an old end listed, and a ring's write gave `EAGAIN`

## How it showed

The suite found it on a starved machine: `EAGAIN` from an overwrite at an old end in `reads_and_writes_do_what_was_asked…`, after the other node's append had returned. A model traced it.

## The cause

[An old end is retired](ring-write-gives-eagain.md) by a call of the daemon's own, of which a file has one at a time. A growth that found one under way returned at once, though that one might have been answered already, or not have reached the lock.
In a trace under starvation, three growths in twenty did so in some of that test's files. The error itself did not repeat in two runs, so the cause is inferred. No call took even 0.3 s, which speaks against the limit of a second.

## The fix

A growth waits for the call that is under way, as for its own, and makes another if an old end is still listed.

## The cost

By reading, such a growth takes a millisecond longer if a program here has the kernel's lock.

A second model attacked it with four appenders and four overwriters on two nodes. Every record was in place, and no call took over 0.1 s.
In three pairs of runs on a crowded machine, that load made 20 to 60% fewer appends than a build from before this fix and others. Which change cost that was not isolated.
By reading, a growth that gives up on the earlier call, after a second or because that is queued, still makes none of its own.

## The test

[`growth-skips-retiring-old-end`](../../tests/bugs/wrong/growth-skips-retiring-old-end.py) holds the first call up just before its end, and gives `EAGAIN` without the fix.
