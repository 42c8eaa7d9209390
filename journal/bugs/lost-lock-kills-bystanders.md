+++
status = "open"
class = "false-errors"
issue = "**When a file lock is lost, all that its holder has started since taking it is killed**, whatever its user. So can be a process of the same user that cannot be examined, or has files in a ring or a socket. Hold no lock in a program that launches others."
scripts = ["lost-lock-kills-bystanders"]
+++

# A lost lock kills processes that never worked under it

## How it shows

A model that had not written the fix found this by reading.
It is the price of the fixes for [a holder's child](holders-child-overwrites-next-holder.md), [an unexamined holder](unjudged-holder-goes-on.md) and [a ring's](ring-holder-outlives-lock.md). It breaks P262, which spares a child that has closed the descriptor. Release 0.5.0 does not have it.
By reading, a launcher that has [handed its lock on](launchers-other-jobs-are-killed.md#the-cost) also loses a job that it starts within 10 ms of its close.

## The cause

Nothing shows which children rely on a lock, and [doubt counts as holding](../finding-holders-exactly.md#doubt).

## What is left to try

A process in doubt could be stopped until it has been examined. That has not been tried.
For the children there is no fix that keeps P30. Until it acts, a child that will write under its parent's lock is the same to the kernel as one that never will, and what it guards need not be on the volume.

## The test

[`lost-lock-kills-bystanders`](../../tests/bugs/wrong/lost-lock-kills-bystanders.py) is expected to fail.
