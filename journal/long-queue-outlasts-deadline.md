# A call outlasts 30 s in a long queue of short waits

**This bug is open.**

## How it shows

A call outlasts 30 s if it queues in the kernel behind dozens of calls that each take just under a second, or is already old and queues behind another user's slow call. Spread the calls over several directories.

## The cause

A call's age is [limited to 11 s](own-thread-taken-for-overdue-call.md) unless requests have been taking over a second each. So nobody in such a queue
runs out of time, and every call succeeds, however late.

And [no call is failed for another user's sake](reader-fails-others-calls.md), so an old call waits for as long as a younger one of another user is ahead of it.

## What was tried

The limit now gives way to any user's waits of over a second. If it gave way to shorter ones too, a job that is resumed from a freezer would again get
`EIO` at once, which is worse. A cure must tell a frozen thread from a queued one, perhaps by its `wchan`. That has not been tried.

For the call behind another user's, a rule was built that fails a request of any user for an overdue call, once that request has had a fair time of its own. It was run against
`each_call_ends_in_time_and_fails_only_what_it_waited_behind`, with the young call given to a second user. With a fair time of 3 s, a poser failed another user's lookup again. With 11 s, the cost of one failure,
the old call took 31.0 s. No fair time can serve both: the call in front may have begun when the old one was nearly 25 s old, so it would have to be under 5 s, and one failure makes innocent calls slower than that.
By reading, proof that the old call is queued would not help, since a poser can really queue. What is left to try is to keep the old call in the daemon, where it can be failed, while another user's slow request has the lock that it wants.

## The test

Both are expected to fail. In [`long-queue-outlasts-deadline`](../tests/bugs/stuck/long-queue-outlasts-deadline.py), 103 of 250 calls had ended after 31 s.
In [`old-call-waits-behind-other-user`](../tests/bugs/stuck/old-call-waits-behind-other-user.py), a `mkdir` took over 30 s in four of five runs, and mostly 32.5 s. At d1a19aa it got `EIO` after 20.2 s, which was too early.
