+++
status = "fixed"
+++

# Unsynced stores to a mapping were lost with a supervisor

## How it showed

Unsynced stores to a mapping were lost if a node's supervisor died while the node had no lease, or its daemon was paused. The mount then gave `ENOTCONN`, so no sync confirmed them.

## The cause

The kernel's cache must be empty before the lease ends, and a dirty page leaves it only once its write has been answered. A supervisor kept such pages in its own memory, and the undertaker kept none.

## The fix

Whoever answers such a write first adds it to the end of the board's file, which all three processes share (`supervisor::kept`). The pages no longer travel over the supervisor's socket.
The daemon reads them when it gets the mount back, or when the undertaker has ended it, and frees their memory as it goes.

## The test

`tests/bugs/lost/supervisor-dies-with-kept-stores.py`, in which the supervisor has taken the pages, and `undertaker-takes-stores.py` beside it, in which it dies before.

## The cost

By reading: emptying the cache takes three more system calls for each write that it answers.

## What is left

A write that the daemon had only just read [needed another fix](supervisor-dies-with-unlisted-write.md).

## Attempts to break it

Both scripts passed 6 of 6 runs beside other scripts. Nothing else was tried.
