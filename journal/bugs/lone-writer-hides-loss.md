+++
status = "fixed"
+++

# A lone writer's loss is told only on its own machine

Found while making the fix that is named below.

## How it shows

It is what [the fix for later openers](later-opener-misses-loss.md) has left. One node writes to a file and crashes. Another then opens it, and its `fsync` gives 0, as on one machine after a reboot.
By reading, a handle on a fenced node is in the same place for the moment between that node's rejoining and its reopening of the file, and after a new era. So are stores to a lone file whose entry found no room on a full volume.

## The cause

A plain write is entered in [the record](../a-record-of-losses.md) only if another node may have the file open. A machine that loses power says nothing afterwards, so the disk would have to hear of each file's first unsynced write before its answer.

## What was tried

Commit 5fa63c3a did that for every write but those that are committed with their file's creation. It was undone.

- A loop of a write and an `fsync` needs two commits a turn, and made 1,270 and 1,500 turns a second in place of 1,980 and 2,270.
- A write under a cached lock waited for the disk. In `supervisor-dies-in-short-outage`, `fsync-after-slow-flush` and `lost-append-returns-in-hole`, a write that is answered at once today waited until it failed.
- In all, 9 of 125 scripts with faults failed. Five were for this, and four for [another part of that commit](later-writer-misses-loss.md).

## What is left to try

A node that comes back could enter the losses that its machine has listed. That would not help after a power cut, or before the restart, and it would have to know which of them the record has already.

## The test

[`lone-writer-hides-loss`](../../tests/bugs/lost/lone-writer-hides-loss.py) is a race, since a commit can come before the crash.
