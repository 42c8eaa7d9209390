+++
status = "fixed"
+++

# Another node's rename publishes a file whose write was lost

Found while making the fix that is named below.

## How it shows

It is what [the fix for the writer's own machine](rename-publishes-lost-write.md) has left. One node writes a temporary file and crashes. Another renames it over a good one, with no error. It breaks P201.

## The cause

Only the writer's machine knows of [a lone writer's loss](lone-writer-hides-loss.md), and a rename does not read the file's record either.

## What was tried

[An entry for every write](lone-writer-hides-loss.md#what-was-tried), which this would need first, was undone.

## The test

[`other-node-publishes-lost-write`](../../tests/bugs/lost/other-node-publishes-lost-write.py) is a race, since a commit can come before the crash.
