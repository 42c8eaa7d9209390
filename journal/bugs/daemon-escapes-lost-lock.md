+++
status = "fixed"
+++

# A daemon that has given up root goes on after it has lost its lock

## How it showed

A service starts as root, takes a `flock`, forks into the background and gives up root. Its node is fenced, and another node takes the lock. The service's handle gives `EIO`,
but it can still change other files, and so overwrite the new holder's data. An independent tester of [the fix for lost locks](fenced-sqlite-spoils-journal.md) found it.

By reading, these escape too:

- A holder's orphaned descendant that does not have the descriptor.
- A process that only inherited the lock, once the taker and the opener have ended or closed it, while an intact handle on its node may explain why it has the file: its own, or one whose opener has ended.
- The mapping of such a process, unless it was the last to fault through the handle.

## The cause

`/proc` does not say through which handle a process has a file, and an orphan's descent is lost. Nothing ties the service to the lock but a descriptor that may be anybody's.

## What was tried

At first, every caller's descriptors were listed, and doubt counted against it. That [stalled other users' servers](lost-lock-stalls-busy-server.md) and [stopped the lock's new holder](lost-lock-stops-new-holder.md).
To find this service, the same would have to be done to all users whenever root has lost a lock. A program that takes its lock after it has forked is always found.

## The fix

[A lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The search is made once, while the node serves nothing, so it can afford to look at every user's processes when root has lost a lock.
What still cannot be told is [a bug of its own](holder-is-taken-for-reader.md).

## The test

[`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py) has `daemon` and `adopted`, under five faults. They replace this bug's own script and `watching-supervisor-frees-daemon`, which waited for an answer from a holder that is now dead.
