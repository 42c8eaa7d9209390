+++
status = "fixed"
+++

# Any sleep in state D was taken for an old call

## How it showed

With no fault, over 600 calls got `EIO` "since one behind it is out of time", though none was 16 s old. And a job that was resumed after 32 s in a freezer
got `EIO` or `SIGBUS` at once.

## The cause

A [census](../one-deadline.md) takes a thread that it finds blocked each time to be in one call all along. That is wrong for the daemon's own workers, which go
from one queue to the next, and for a frozen thread.

## The fix

The census leaves out the daemon's own process. And a call is taken to be at most `ONE_FAILURE`, 11 s, old when its request comes, unless its user is in a jam
or there has been an outage, or anybody's requests have been slow for longer. Without those, no queue lasts longer.

## The test

`tests/bugs/wrong/own-thread-taken-for-overdue-call.py` and `resumed-job-gets-eio.py`.

## The cost

By reading, one user's slow requests lift the limit of 11 s for every user of that node.

## What is left

The census has since learnt to [leave out a frozen thread](short-waits-make-long-queue.md), and the limit now gives way to short waits too.

## Attempts to break it

The limit of 11 s at first held whenever the call's own user was in no jam. So a queue of different users' calls had no bound: five `mkdir`s in one directory,
with a lookup of 8 s each, took 40 s. The limit now reaches back to the start of the run of long waits, whoever's those are. The test is
`a_call_ends_in_time_behind_the_calls_of_other_users` in `mount/tests/mounts/deadlines.rs`.
