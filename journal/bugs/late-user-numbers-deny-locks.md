+++
status = "fixed"
+++

# A range of user numbers that was given out after the mount could deny everybody record locks

## How it showed

Somebody was given subordinate ids while the node was running. Each of them got a whole allowance of record locks, so that person could use up the masters' memory.

## The cause

The node read `/etc/subuid` only when it mounted.

## The fix

A thread reads the file every second, since the event loop may make no call that can block. If the file is there and cannot be read, the node keeps what it knew.

## The test

[`late-user-numbers-deny-locks`](../../tests/bugs/users/late-user-numbers-deny-locks.py).

## The cost

By reading: one thread, and a lock that is taken at each open and each request for a record lock.

## What is left

What a number took before the node knew of its range stays on that number's own allowance. [Ranges from a directory service](unknown-user-numbers-deny-locks.md) are still unknown.

## Attempts to break it

It was only read. A lock or an open file is given back to the account that was charged for it, so a change of the ranges meanwhile upsets no count.
