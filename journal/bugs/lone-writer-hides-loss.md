+++
status = "fixed"
about = "as on ext4"
+++

# A lone writer's loss is told only on its own machine

## How it shows

It is what [the fix for later openers](later-opener-misses-loss.md) has left. One node writes to a file, and crashes before it has closed it. Another then opens it, and its `fsync` gives 0, as on one machine after a reboot.
By reading, a handle on a fenced node is in the same place for the moment between that node's rejoining and its reopening of the file, and after a new era. So are stores to a lone file whose entry found no room on a full volume.

## The cause

A plain write is entered in [the record](../a-record-of-losses.md) only if another node may have the file open. A machine that loses power says nothing afterwards, so the disk would have to hear of each file's first unsynced write before its answer.

## What was tried

Commit 5fa63c3a did that for every write but those that are committed with their file's creation. It was undone.

- A loop of a write and an `fsync` needs two commits a turn, and made 1,270 and 1,500 turns a second in place of 1,980 and 2,270.
- A write under a cached lock waited for the disk. In `supervisor-dies-in-short-outage`, `fsync-after-slow-flush` and `lost-append-returns-in-hole`, a write that is answered at once today waited until it failed.
- In all, 9 of 125 scripts with faults failed. Five were for this, and four for [another part of that commit](later-writer-misses-loss.md).

A cheaper form, 9b2c37a2, [lost for the second of those reasons](../closing-commits.md#the-options).

## The verdict

[`close` commits](../closing-commits.md) now, so only a job that died with its file open can lose a write. After a crash with the same calls, ext4 and XFS both give 0 and the old bytes.

## The test

[`lone-writer-hides-loss`](../../tests/bugs/lost/lone-writer-hides-loss.py) makes the calls on all three, and fails if Glockworks gives what neither of the others does. It used to demand an error.
