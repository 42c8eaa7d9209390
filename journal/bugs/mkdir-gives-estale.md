+++
status = "fixed"
+++

# `mkdir` of a name that existed gave `ESTALE`

## How it showed

In a check of the promises, with the seed 81915829, a plain `mkdir` on a healthy node gave `ESTALE`. Another node had made that directory 6 ms before the call began.
Through io_uring, a script got the same answer on an idle cluster.

## The cause

A lookup that may be the second of a rename's two is refused if the thread's previous name no longer stands, so that the call starts over. The kernel does not start a `mkdir` over for that.
A call that `/proc` did not name was taken for a rename. It names none for io_uring's workers, or for a thread that has lost its processor between sending its request and falling asleep.
Nothing was logged in the check, so it is not proved that the plain `mkdir` went the second way.

## The fix

The thread's kernel stack says whether it is about to make the name. A thread that has not fallen asleep yet is waited for, until the call's deadline.

## The test

`tests/bugs/wrong/mkdir-gives-estale.py`. No test forces a thread to lose its processor at that point.

## The cost

By reading, such a thread gets its answer up to 20 ms after it has fallen asleep.

## What is left

A `mkdir` through io_uring can still get `ESTALE` [from a daemon that cannot read kernel stacks](no-stacks-give-false-errors.md).

## Attempts to break it

By reading, a starved thread that is waited for here cannot get its node fenced: a recall that it holds up starts the search for starved threads, which lends it a processor. That was not run.
