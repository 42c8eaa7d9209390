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

By reading, such a growth takes a millisecond longer if a program here has the kernel's lock. No tester has tried to break this fix.

## The test

`reads_and_writes_do_what_was_asked_in_every_way_of_asking`, which shows it only by chance.
