+++
status = "fixed"
about = "as on ext4"
+++

# A later opener that writes is not told of a dead node's loss

## How it shows

It is what [the fix for later openers](later-opener-misses-loss.md) has left. One node stores to a file and crashes. A job on another opens it and writes another part, and its `fsync` gives 0. So does that of any other handle there, until the file is closed.
The loss stays unreported in the record, for the next who only syncs.

## The cause

Nobody knows [whether a dead node's writable page was dirty](dead-mapper-fails-others-sync.md). So a death from before the opening is not put down to a job that syncs its own writes.

## What was tried

Commit 5fa63c3a told every later opener. In `lost-lock-keeps-mapping` and `supervisor-is-not-replaced` a fenced node had only read its mapping, and the next writer's `fsync` failed with nothing lost.
In `frozen-daemon-keeps-page` and `lost-stores-kill-readers` it failed for bytes that it had just replaced. So one node's fault would have failed the very job that took over from it, against P17. That part was undone.

Commit 5b652e89 tried it again, and [failed healthy nodes' jobs](../closing-commits.md#the-options).

## The verdict

The job opens the file after the crash, like a program that starts after a reboot. With the same calls, ext4 and XFS both give 0 and `oldown`.

## The test

[`later-writer-misses-loss`](../../tests/bugs/lost/later-writer-misses-loss.py) makes the calls on all three, and fails if Glockworks gives what neither of the others does. It used to demand an error.
