+++
status = "fixed"
+++

# A daemon's own stall hid a long queue, and calls outlasted 30 s

## How it showed

The suite found it: [`long-queue-outlasts-deadline`](../../tests/bugs/stuck/long-queue-outlasts-deadline.py) failed in two of three whole runs on a crowded machine.

## The cause

[A queue of short waits](short-waits-make-long-queue.md) is noticed by a look four times a second, and is taken to have ended after a second in which no look saw it. A daemon that did not run for most of a second made no look.
It then needed 11 s to be sure of the queue again, and by then the oldest calls were past 30 s.

The script was run with its daemon stopped once, to try that guess.

| Stopped at, and for | The longest call before the fix | After |
|---|---|---|
| 8 s, 1.1 s | 25.1 s | Not run |
| 15 s, 1.1 s | 26.0 s | Not run |
| 21 s, 0.8 s | Over 31 s | 25.1 and 25.3 s |
| 21 s, 1.1 s | Over 31 s | 24.1 s |
| 19 to 23 s, 1 to 2 s, four runs | Not run | 25.0 to 27.2 s |

That the suite's two failures were such stalls is inferred.

## The fix

The time by which a look is late is no part of a lull, and no evidence of a queue either (`Jams::note_own_stall`).

## The cost

None is known. No tester has tried to break this fix.

## The test

`our_own_stall_neither_ends_a_queue_nor_shows_one`, in `crates/mount/src/admission/jams.rs`, fails if the runs are not lengthened.
