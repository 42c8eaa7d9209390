+++
status = "fixed"
+++

# One user's idle lost lock stalled another user's server

## How it showed

A server with 10,000 descriptors and 400 threads had no lock. While another user's program had a lost one, each of its writes gave `EIO` after 25 s.
An independent tester of [the fix for lost locks](fenced-sqlite-spoils-journal.md) found it, and that fix had caused it.

## The cause

All descriptors of a caller and its ancestors were listed, for each thread and each second, before it was asked whether the caller could be a holder at all.

## The fix

The caller's lineage comes first. Descriptors are listed only if a party to a lost lock is in it, or the caller's account took one. A process's threads share the verdict.

## The test

`tests/bugs/users/lost-lock-stalls-busy-server.py`.

## The cost

While a node has a lost lock, a thread that makes changes there still waits once a second for its own and its ancestors' `status` to be read. No program can block that. No format or protocol changed.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The script also fails if its innocent program is killed.
