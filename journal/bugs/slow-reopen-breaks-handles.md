+++
status = "fixed"
+++

# A node that was slow to open its files again gave their handles up for good

## How it showed

A node was fenced and joined again, while a file that it had open was held by another node, which had stopped and could not be fenced for 35 s.
After all had healed, the old handle gave `EIO` for good, though it had held no lock and lost nothing. An independent tester of the clients found it.

## The cause

A new incarnation opens each surviving handle's file again, and renews a writer's claim that the file is not being run. It took any failure of either step as final, even a timeout.

## The fix

Only an answer breaks a handle, such as that its file is gone or damaged, or is being run. A handle that gets none is left to be opened later (`session::reopening`).
The node tries again four times a second, and a call through the handle tries for itself, within its own deadline. Such a handle can be closed, and can go through another fencing.
A tester saw a `flock` and an append through one give `EIO` at once during the outage, and saw [the node's stall](slow-reopen-holds-up-node.md) last 100 s with 3,000 handles.

## The cost

Each call through a handle looks into one more set, which is nearly always empty. No format or protocol has changed.
Until a handle is open again, its file can be deleted and freed, as it can while the node is out.
The first try still comes before any call is served, which is [an open bug](slow-reopen-holds-up-node.md).

## The test

[`slow-reopen-breaks-handles`](../../tests/bugs/wrong/slow-reopen-breaks-handles.py) gave `EIO` for both a reader and a writer without the fix.
