+++
status = "open"
class = "hangs"
issue = "**A call outlasts 30 s** if it is already old, and queues in the kernel behind another user's slow call. Give each user their own directories."
races = ["old-call-waits-behind-other-user"]
+++

# A call outlasts 30 s

## How it shows

A call outlasts 30 s if it is already old, and queues in the kernel behind another user's slow call. Give each user their own directories.

## The cause

[No call is failed for another user's sake](reader-fails-others-calls.md), so an old call waits for as long as a younger one of another user is ahead of it.
A long queue of short waits had the same effect, and [is cured](short-waits-make-long-queue.md).

## What was tried

A rule was built that fails a request of any user for an overdue call, once that request has had a fair time of its own. It was run against
`each_call_ends_in_time_and_fails_only_what_it_waited_behind`, with the young call given to a second user. With a fair time of 3 s, a poser failed another user's lookup again. With 11 s, the cost of one failure,
the old call took 31.0 s. No fair time can serve both: the call in front may have begun when the old one was nearly 25 s old, so it would have to be under 5 s, and one failure makes innocent calls slower than that.
By reading, proof that the old call is queued would not help, since a poser can really queue.

Then the old call was kept in the daemon, where it can be failed. From an age of 11 s, each step of its walk waited while another user had a request with a much later deadline. The script's `mkdir` then got `EIO` after 25.0 s.
But so did one that went to another directory, and otherwise had its true answer after 22.5 s. So any user's slow call could fail every old walk on the node, which is worse, and it was not kept.
One fix is left to try: holding the walk only at the directory in question. That needs the kernel to ask about it, so its attributes would have to be withheld, and a walk that only passes through would still be failed.

## The test

[`old-call-waits-behind-other-user`](../../tests/bugs/stuck/old-call-waits-behind-other-user.py) is expected to fail. A `mkdir` took over 30 s in four of five runs, and mostly 32.5 s.
