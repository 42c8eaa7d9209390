+++
status = "fixed"
+++

# A loop of slow calls was taken for one overdue call, and young calls gave `EIO`

## How it showed

With the store 60 ms away and no other fault, the programs of [`readers-pass-host-lock-round`](readers-pass-host-lock-round.md) got `EIO` 27 s after they began, in six runs of seven.
Where they were timed, the calls that failed were under a second old, and no call had taken 6 s. The log said "failing a call, since one behind it is out of time".

## The cause

A [census](../one-deadline.md) takes a thread that it finds blocked each time to be in one call, unless it has slept over 32 times since the census before. A thread that makes three slow calls a second sleeps less.
If those go to another mount, or wait for pages that others have asked for, no request shows that they end. After 27 s the thread was an overdue call in an unknown queue, and every slow call of its user was failed.

## The fix

The 32 sleeps are counted from when the thread was first found blocked, or last made a request. One call passes through only a few queues, however long it takes.

## The test

`nor_does_one_that_makes_a_slow_call_every_second_out_of_our_sight` among the tests of `ages`, and that script.

## The cost

By reading: a call that really is woken over 32 times in the kernel's queues, with no request between, is taken for a new one, and can outlast 30 s on a very slow farm.
Of 1,200 fresh seeds of `queues`, the same two outlast 30 s with the fix and without it.

## What is left

By reading: a loop that sleeps fewer than 32 times in 27 s still looks like one call, and can cost [its own user](../outages-and-jams.md) a slow call during a jam.

A limit of 8 sleeps was built, and no call outlasted 30 s in 800 seeds of a harsher `queues`. It was not kept: it only moves the edge, and the model's kernel does not show how often Linux wakes a waiter in vain.
By reading, the counts of a thread's finished calls and faults would settle it, but a program can block a read of `io` or `stat`, and with it the census.

## Attempts to break it

By reading only, and no loss was found. The change can only make a call seem younger. So it fails no more calls than before, but a queued call that is woken over 32 times can outlast 30 s.
