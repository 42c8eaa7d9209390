+++
status = "fixed"
+++

# A later opener that writes is not told of a dead node's loss

Found while making the fix that is named below.

## How it shows

It is what [the fix for later openers](later-opener-misses-loss.md) has left. One node stores to a file and crashes. A job on another opens it and writes another part, and its `fsync` gives 0. So does that of any other handle there, until the file is closed.
The loss stays unreported in the record, for the next who only syncs.

## The cause

Nobody knows [whether a dead node's writable page was dirty](dead-mapper-fails-others-sync.md). So a death from before the opening is not put down to a job that syncs its own writes.

## What was tried

Commit 5fa63c3a told every later opener. In `lost-lock-keeps-mapping` and `supervisor-is-not-replaced` a fenced node had only read its mapping, and the next writer's `fsync` failed with nothing lost.
In `frozen-daemon-keeps-page` and `lost-stores-kill-readers` it failed for bytes that it had just replaced. So one node's fault would have failed the very job that took over from it, against P17. That part was undone.

## The test

[`later-writer-misses-loss`](../../tests/bugs/lost/later-writer-misses-loss.py) is expected to fail.
