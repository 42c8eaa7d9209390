+++
status = "open"
class = "lost-data"
issue = "**`fsync` does not report another node's loss if its own node opened the file only afterwards.** Have each job sync what it writes."
scripts = ["later-opener-misses-loss"]
+++

# A node that opens a file after another's loss is not told

## How it shows

It is what [the fix of a wider bug](sync-hides-other-nodes-loss.md) has left. One node changes a file and crashes. Another then opens it, and its `fsync` gives 0, as on one machine after a reboot.

## The cause

A sync compares the inode's counts with those from the file's opening. A node enters itself in the record only if another has the file open.

## What was tried

[The design's options](../a-record-of-losses.md#the-options) say what it would take.

## The test

[`later-opener-misses-loss`](../../tests/bugs/lost/later-opener-misses-loss.py) is expected to fail.
