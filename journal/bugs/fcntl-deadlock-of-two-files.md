+++
status = "fixed"
+++

# An `fcntl` deadlock over two files was never found

## How it showed

Two programs each held an `fcntl` lock on one file and waited for the other's. Both waited for ever, where Linux gives one of them `EDEADLK`.

## The cause

A master searched for deadlocks within one file, and other files could have other masters.

## The fix

All `fcntl` locks have one shard. Its master keeps a list of what each process waits for, on any file, and the search follows that.
Following waits from master to master would have kept the load spread, but needs a protocol of its own, whose findings are out of date by the time that they arrive.

## The test

[`fcntl-deadlock-of-two-files`](../../tests/bugs/stuck/fcntl-deadlock-of-two-files.py), and `a_cycle_over_several_files_is_refused_until_one_of_its_waits_has_ended` in the lock crate.

## The cost

By reading: one master serves all `fcntl` locks, so more masters add neither speed nor room for them, and its failure holds them all up until the shard has moved.
`flock` is still spread over all shards. Each wait of a process is searched from, even if it holds nothing. The protocol has changed.

## What is left

The search gives up after 8,192 steps, which follow a chain of some 480 processes. That of Linux gives up after about ten.

## Attempts to break it

Only by reading: every way in which a wait ends takes it off the list, and a file with a waiter is never dropped.
An interrupted call returns before the master hears of it, which [gave a false `EDEADLK`](interrupted-wait-gives-edeadlk.md).
