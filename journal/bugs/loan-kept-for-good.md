+++
status = "fixed"
+++

# A user could keep a loan of real-time priority

## How it showed

A thread called `exec` during a loan, and a new thread took its old number at once. The program stayed under `SCHED_FIFO` for good.

## The cause

`exec` gives a thread the number of its process. The loan was taken back from that number only if no thread had the old one.

## The fix

The process's number is always checked. It is spared only if it has a loan of its own, which a list of the borrowers now shows, or had that policy
by right beforehand. A thread whose process cannot be found gets no loan.

## The test

`tests/bugs/users/loan-kept-for-good.py`.

## The cost

None.

## What is left

By reading, a daemon that is killed during a loan leaves it. A user cannot kill the daemon.

## Attempts to break it

None beyond reading. The script shows with the old code, at its eleventh try.
