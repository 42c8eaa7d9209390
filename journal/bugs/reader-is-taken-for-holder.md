+++
status = "open"
class = "false-errors"
issue = "**A process that holds no lock can be killed with those that lose a `flock` or an open file description's lock,** if it has that file open in the same access mode, is of the same user or the lock was root's, and nothing shows where its descriptor came from, as when both have forked into the background. Open a lock file in another mode to read it."
scripts = ["reader-is-taken-for-holder"]
+++

# A reader is taken for a holder, and killed

## How it shows

Two programs of one user open a file in the same mode and fork into the background. Only the first has taken a `flock`. The node is fenced, and both are killed.

By reading, these die too:

- A reader that was sent its descriptor by a process that is not its ancestor.
- A reader that has copied its descriptor, or whose opening thread has ended, if it is a child of a holder, or younger than a lock whose opener and taker have both ended.
- An orphan that shares the handle of a waiter whose opener has ended.
- The process that took the lock, if it has left that handle to another and opened the file again.
- A program that has mapped a file to write and has stored nothing, when another's stores to that file are lost. A store causes no request that says who made it, and their next faults would have raised `SIGBUS` anyway.

## The cause

FUSE says through which handle a lock is taken, but not who shares that handle. `/proc` shows a descriptor's file and mode, but not its handle.

## What was tried

[The decision](../a-lost-lock-ends-its-holder.md) has the rule, and the other ways. To settle this doubt the other way would spare every daemon whose lock file has a reader, and a killed task costs less than a spoiled file.

## The test

[`reader-is-taken-for-holder`](../../tests/bugs/wrong/reader-is-taken-for-holder.py) is expected to fail.
