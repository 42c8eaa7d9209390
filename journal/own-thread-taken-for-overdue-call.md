# Any sleep in state D was taken for an old call

## How it showed

With no fault, over 600 calls got `EIO` "since one behind it is out of time", though none was 16 s old. And a job that was resumed after 32 s in a freezer
got `EIO` or `SIGBUS` at once.

## The cause

A [census](one-deadline.md) takes a thread that it finds blocked each time to be in one call all along. That is wrong for the daemon's own workers, which go
from one queue to the next, and for a frozen thread.

## The fix

The census leaves out the daemon's own process. And a call is taken to be at most `ONE_FAILURE`, 11 s, old when its request comes, unless its user is in a jam
or there has been an outage. Without those, no queue lasts longer.

## The test

`tests/bugs/wrong/own-thread-taken-for-overdue-call.py` and `resumed-job-gets-eio.py`.

## The cost

By reading, a call that has queued for over 11 s behind only other users' requests can end later than it did.

## What is left

During a jam or just after an outage, a resumed job's first call can still fail early.
