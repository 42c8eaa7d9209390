+++
status = "fixed"
+++

# A new program's first call lasted 40 s, on a machine with several nodes

## How it showed

An independent tester of [the fix for other mounts' callers](other-mounts-caller-fails-calls.md) found it, and that fix had caused it.
A program's first call was a rename on cached paths. It queued behind an older rename, and then behind a younger `mkdir`. It took 40 s, where it had taken 27 s.

## The cause

A thread that had never sent the node a request was always taken for another node's caller, so no call was failed for its sake.

## The fix

Such a thread is taken for another node's only while it waits for a page or for a FUSE daemon, as nearly all of the first bug's did. One that waits for a lock counts as before.

## The test

[`new-program-is-overtaken`](../../tests/bugs/stuck/new-program-is-overtaken.py) failed without the fix.

## The cost

By reading, a thread that keeps waiting for locks of another mount can again be mistaken for an overdue call.
