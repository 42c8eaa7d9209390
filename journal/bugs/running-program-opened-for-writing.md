+++
status = "fixed"
+++

# A running program could be written to once its mode had changed

## How it showed

A running program whose execute bits had been cleared could be opened for writing, or truncated, from another node. A file that was open for writing could be run by a node that had just made it executable.

## The cause

An open for writing took [the cluster's lock on running](../locks-that-end-with-a-close.md#etxtbsy) only if the file was executable at that moment.

## The fix

Every open for writing takes that lock. It waits for it, and a truncate by path tests it, [if the file has ever been executable](open-for-writing-needs-master.md).
These locks come out of an allowance of their own for each user, so that open files leave room for the user's `fcntl` locks.

## The test

[`running-program-opened-for-writing`](../../tests/bugs/lost/running-program-opened-for-writing.py) and [`written-file-is-run`](../../tests/bugs/lost/written-file-is-run.py).

## The cost

A node's first open of a file for writing sends one message to a master, and its last close one more. The main job was not measured.
By reading: with the second allowance, one user can take twice as much of a node's and a master's room for record locks, which is a third of a master's memory.

## What is left

By reading: a user who has about 87,000 files open for writing on one node is given further ones without the lock. A new file that is executable from the start has it only once the master has answered.

## Attempts to break it

As first built, every such open waited for a master, and so [failed while the masters were away](open-for-writing-needs-master.md).
By reading: these locks are spread over all shards, unlike those of `fcntl`, and a fencing breaks no handle for the sake of one.
