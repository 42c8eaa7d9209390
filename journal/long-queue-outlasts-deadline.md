# A call outlasts 30 s in a long queue of short waits

**This bug is open.**

## How it shows

A call outlasts 30 s if it queues in the kernel behind dozens of calls that each take just under a second, or is already old and queues behind another user's slow call. Spread the calls over several directories.

## The cause

A call's age is [limited to 11 s](own-thread-taken-for-overdue-call.md) unless requests have been taking over a second each. So nobody in such a queue
runs out of time, and every call succeeds, however late. This is by reading.

And [no call is failed for another user's sake](reader-fails-others-calls.md), so an old call waits for as long as a younger one of another user is ahead of it.

## What was tried

The limit now gives way to any user's waits of over a second. If it gave way to shorter ones too, a job that is resumed from a freezer would again get
`EIO` at once, which is worse. A cure must tell a frozen thread from a queued one, perhaps by its `wchan`. That has not been tried.

## The test

None has been written yet. Fifty threads must each hold one directory's kernel lock for 0.8 s.
