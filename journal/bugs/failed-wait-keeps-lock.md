+++
status = "open"
class = "hangs"
issue = "**A wait for a file lock can give `EIO` in an outage, and keep the lock**. Close the file."
scripts = ["failed-wait-keeps-lock"]
+++

# A wait for a file lock can give `EIO` in an outage, and keep the lock

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

The store is away for a minute, and one node's lease ends a moment before another's. In that moment a holder unlocks, so a waiter on the first node is granted the lock.
The waiter is told `EIO`, but keeps the lock, and so never unlocks. When the store is back, no node can have the lock until that program closes the file.
Right: a wait that has failed holds nothing, so the free lock is granted (P30), and no error outlasts its cause (P81).

## The cause

By reading: `RecordLocks::start` (crates/cluster/src/member/records.rs) turns a grant into `TimedOut` after 25 s without a lease, and leaves it in force.
`change_lock` (crates/mount/src/handles/locks.rs) then returns at `outcome.map_err(errno)?`, above the lines that undo a lock whose caller was told of an error.

## What was tried

Nothing yet.

## The test

[`failed-wait-keeps-lock`](../../tests/bugs/stuck/failed-wait-keeps-lock.py) is expected to fail.
