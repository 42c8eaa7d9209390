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

## The test

Both are expected to fail. In [`long-queue-outlasts-deadline`](../tests/bugs/stuck/long-queue-outlasts-deadline.py), 103 of 250 calls had ended after 31 s.
In [`old-call-waits-behind-other-user`](../tests/bugs/stuck/old-call-waits-behind-other-user.py), a `mkdir` took 32.5 s. At d1a19aa it got `EIO` after 20.3 s, which was too early.
