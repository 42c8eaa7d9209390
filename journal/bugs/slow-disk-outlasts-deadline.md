+++
status = "fixed"
+++

# A rename, write or truncate outlasted 30 s on a slow disk

## How it showed

In the simulator's `queues`, with the disk over 75 ms away. Of the seven seeds that were known, only 71232 still showed it, and 3,000 others gave two more.
With 30 to 70 programs on each node and always a slow disk, about one seed in 300 did.

## The cause

Nine seeds were traced. None was a fault that kept losing its page.

1. The queue was [one of short waits](short-waits-make-long-queue.md), or the call inherited the age of a young fault that had just ended.
2. Failing calls for an overdue one ended the jam, since nothing then waited for a second. So the failing stopped before the queue had drained.
3. A thread was given up as none of ours when its age reached 30 s. But an age can include the `stat` or the fault before the call, so that could come seconds before the call was late.
4. An old call joined a queue just before the disk stalled. The supervisor asks once for the oldest call, and no census had found it yet.

The first was seen in the traces. The others fit them and the code, but were not confirmed one at a time.

## The fix

A call that is failed for another counts as a long wait. A thread is given up only once it has been silent for 30 s. And a census is taken within about a second when a call of over 3 s falls silent.

## The test

The tests in `session/jams.rs`, and `an_old_call_that_falls_silent_is_looked_for_at_once` and `an_overdue_call_suspects_the_inode_that_it_asked_about_and_later_any_slow_call` among those of `ages`. They test the new rules, and were not run on the old code. One seed in 1,600 of the harsher kind still failed, with a rename that started over in a queue of short waits. Such a queue now counts as a jam too.
`the_seeds_of_queues_that_once_failed_pass` runs the seven seeds.

## The cost

By reading: a slow node takes up to three times as many censuses. A thread that wrongly seems overdue can cost its own user slow calls for up to 30 s, where it was 5 s.

## Attempts to break it

On the code as it now is, 3,200 fresh seeds of the harsher kind all passed, where about ten would have failed before. The causes were still not confirmed one at a time.

## What is left

Ages are still inferred, so a sweep proves no bound. The cases that are known are [a call behind another user's](long-queue-outlasts-deadline.md), and one that is [woken over 32 times](slow-loop-taken-for-overdue-call.md).
