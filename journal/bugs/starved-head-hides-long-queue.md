+++
status = "fixed"
+++

# A starved caller hid a long queue, and calls outlasted 30 s

## How it showed

The suite found it on a starved machine, and a model traced it. `long-queue-outlasts-deadline` had failed 99 calls at 25 s, and then served the rest one by one. Release 0.7.0 has it too.

## The cause

[A queue of short waits](short-waits-make-long-queue.md) was taken to have ended after a second with no request. [The daemon's own stalls](own-stall-hides-long-queue.md) were allowed for, but not those of the caller at the queue's head.
All the calls behind then counted as 11 s old at most. That the suite's failure was such a stall is inferred from its log.

Twenty-four busy loops on four cores did not show it in four runs. Starving only the callers, for 2 s, showed it in two of two, and a trace showed the runs starting again.

## The fix

While calls are seen to come out of a queue, a run of waits ends only after 3 s without a request.

## The cost

A queue that has ended is believed in for 2 s longer. A head that gets no processor for over 3 s still hides its queue. No tester has tried to break this fix.

## The test

`a_long_queue_outlives_a_starved_head_but_not_for_ever` in `crates/mount/src/admission/jams.rs`.

A script that starves the callers is in efed5676. With the fix, its longest call took 28.2 s. It failed beside 24 busy loops and three other tests on four cores, and so did `long-queue-outlasts-deadline`, with 243 of 250 calls ended.
Nothing bounds how long the script starves its callers on a busy machine, so it is not in the suite.
