# A starved program keeps real-time priority

**This bug is open.**

## How it shows

A starved program keeps real-time priority if the daemon and its undertaker are killed or frozen together while it has a loan of a processor. Kill the volume's programs too.
It takes root to do that, and most loans last for 100 µs.

## The cause

`sched_setscheduler` sets a policy for good, so some process of ours must live to take it back.

## What was tried

The undertaker ends the loans of a daemon that [has died or been stopped](loan-outlives-daemon.md). It does not see that a control group's freezer holds the daemon.
One fix is left to try: keeping the book of loans in a file under `/run`, so that the next daemon on the machine ends them. It would have to tell a borrower from a later thread with the same number.

## The test

[`loan-outlives-undertaker`](../tests/bugs/users/loan-outlives-undertaker.py) is expected to fail.
