+++
status = "open"
class = "lost-data"
issue = "**`fsync` does not report what another node lost while this one was fenced,** though the handle was open all along. Have each job sync what it writes."
scripts = ["fenced-collector-misses-loss"]
+++

# A handle that outlives a fencing is not told of a loss from meanwhile

Found by an independent tester of the fix for [another node's loss](sync-hides-other-nodes-loss.md).

## How it shows

A collector has a file open, and its node is paused until it is fenced. Another node writes to the file and crashes. The first rejoins, and the handle works. Its `fsync` gives 0, and the write is gone. A store and `msync` do the same.

It showed in 3 of 3 runs, and without the pause the sync gave `EIO`. So it did for a hot file. It takes two faults, and breaks P48. Release 0.5.0 has it too.
It is akin to [a later opener's case](later-opener-misses-loss.md), but this program opened the file before the write, and hears nothing of the fencing.

## The cause

A fenced node's watch lock is gone, so `concerns_others` in `crates/fs/src/hot/losses.rs` is false, and the writer does not enter itself in the record.

## What is left to try

A rejoining node could fail one sync of each surviving file, if another node has died uncleanly while it was out. That would raise false alarms. Or writers could enter themselves for every file while a fenced node may still come back.

## The test

[`fenced-collector-misses-loss`](../../tests/bugs/lost/fenced-collector-misses-loss.py) is expected to fail.
