+++
status = "fixed"
+++

# The job of a script that locks itself goes on beside the lock's next holder

## How it showed

An independent tester of the clients and gateways found it, on release 0.5.0.

A shell script on the volume keeps itself from running twice with the line from `man flock`, which locks the script's own file. It then runs a job, which inherits the lock and appends to a log.
Its node is paused until it is fenced, and another node starts the script. The first node rejoins and kills `flock` and the shell, but not the job. Two jobs then write at once, for good, and no call of theirs fails.
The job is no orphan, and was not sent the descriptor, so this is not holder-is-taken-for-reader. With BINARY=1 it is `flock -n PROGRAM PROGRAM`, and the program itself survives.
Right: each process that has the description of a lost `flock` is killed (P30, and "Programs that are killed" in docs/semantics.md). With CONTROL=1 the script locks another file.

## The cause

In release 0.5.0: `descends_from` in crates/machine/src/linux/stakes.rs explains the job's one descriptor by the handle through which the shell reads the script, though that was closed on `exec`.
It stops there, before it comes to `flock`. A handle that only a mapping or an `exec` keeps open explains a descriptor in the same way.

## The fix

[The kernel is asked](../finding-holders-exactly.md) whether each descriptor is of the locked description. The rule by openers and descent is deleted.

## The cost

[The first lock of each description is slower](../finding-holders-exactly.md#the-cost).

## The test

[`self-locking-script-outlives-lock`](../../tests/bugs/lost/self-locking-script-outlives-lock.py) fails without the fix.
