+++
status = "fixed"
+++

# A node that woke during a repair stopped that repair

## How it showed

An independent tester of [the fix for a stalled repair](stalled-repair-writes-late.md) found it, and that fix had caused it.
A paused node that a repair had fenced woke, joined again, and fenced the repair. Only then did it find the volume's mark, and end.

## The cause

A node fenced the tools' keys before it read the superblock.

## The fix

It now reads the superblock both before and after, and so leaves a marked volume alone.

## The test

[`waking-node-stops-repair`](../../tests/bugs/wrong/waking-node-stops-repair.py) failed without the fix.

## The cost

One more read at each join.
