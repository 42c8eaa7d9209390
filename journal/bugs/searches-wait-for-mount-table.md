+++
status = "fixed"
+++

# Searches of the machine's threads waited for the table of mounts

[Resting between searches](crowded-machine-collapses.md) caused this bug, on every machine, crowded or not.

## How it showed

It was found by reading. In the script, the daemon's reads of the table are held, and the `msync` of a flood of stores had not ended after 60 s.

## The cause

Each search first counted the nodes in the table of mounts. The kernel has one lock for all such tables, which a starved program holds while it makes a namespace.
The searches that waited for it were those that make room for write-backs, and the one that would have helped that program.

## The fix

A job of its own counts the nodes, one at a time, and no search waits for it.

## The test

[`searches-wait-for-mount-table`](../../tests/bugs/stuck/searches-wait-for-mount-table.py). It holds the reads with a filter, since taking the real lock would stall the whole machine.

## The cost

By reading, the length of a rest can be one search out of date.
