+++
status = "fixed"
+++

# A program kept real-time priority when the daemon was killed

## How it showed

The daemon was killed while it was lending a processor. The borrower stayed under `SCHED_FIFO` for good.

## The cause

Only the daemon knew of a loan, and the kernel ends none by itself.

## The fix

A loan is entered on the supervisor's board before it is given (`machine::loan_book`). When the daemon or the mount has ended, the undertaker closes that book and ends what is in it.

## The test

[`loan-outlives-daemon`](../../tests/bugs/users/loan-outlives-daemon.py).

## The cost

By reading: at most 4,096 loans are out at a time, and an orphaned one lasts for up to a quarter of a second.

## Attempts to break it

A loan lasted for as long as the daemon was paused. The undertaker now also ends the loans of a daemon that a signal has stopped, and leaves the book open.
[`loan-outlasts-paused-daemon`](../../tests/bugs/users/loan-outlasts-paused-daemon.py) shows that.

## What is left

A loan lasts for good [if the undertaker is killed too](loan-outlives-undertaker.md).
