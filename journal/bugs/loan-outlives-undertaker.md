+++
status = "open"
class = "users"
issue = "**A starved program keeps real-time priority** if the daemon and its undertaker are killed or frozen together while it has a loan of a processor. Kill the volume's programs too."
races = ["loan-outlives-undertaker"]
+++

# A starved program keeps real-time priority

## How it shows

A starved program keeps real-time priority if the daemon and its undertaker are killed or frozen together while it has a loan of a processor. Kill the volume's programs too.
It takes root to do that, and most loans last for 100 µs.

## The cause

`sched_setscheduler` sets a policy for good, so some process of ours must live to take it back.

## What was tried

The undertaker ends the loans of a daemon that [has died or been stopped](loan-outlives-daemon.md). It does not see that a control group's freezer holds the daemon.

A trial build also kept the book of loans in a file under `/run`, one for each mount point, and a starting daemon ended the loans that it found there. All three processes were killed during a loan, and the node was started again.
In three runs of three, the loan lasted until then, and ended within 0.2 s of the start. Without the file, it was still there after 10 s.

So that works, but only for a node that is started again, which the script's is not, and not for one that is frozen. It was not kept. It tells a borrower only by its number and its policy, so a later real-time thread
with that number would lose a priority that is rightly its own, and that was not tested. What is left to try is to record each borrower's time of birth too. No fix is known for the time until a daemon runs again.

## The test

[`loan-outlives-undertaker`](../../tests/bugs/users/loan-outlives-undertaker.py) is expected to fail.
