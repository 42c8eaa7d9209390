+++
status = "fixed"
+++

# A wait for a file lock can give `EIO` in an outage, and keep the lock

## How it showed

An independent tester of membership and fencing found it, on release 0.5.0.

The store is away for a minute, and one node's lease ends a moment before another's. In that moment a holder unlocks, so a waiter on the first node is granted the lock.
The waiter is told `EIO`, but keeps the lock, and so never unlocks. When the store is back, no node can have the lock until that program closes the file.
Right: a wait that has failed holds nothing, so the free lock is granted (P30), and no error outlasts its cause (P81).

## The cause

In release 0.5.0: `RecordLocks::start` (crates/cluster/src/member/records.rs) turns a grant into `TimedOut` after 25 s without a lease, and leaves it in force.
`change_lock` (crates/mount/src/handles/locks.rs) then returns at `outcome.map_err(errno)?`, above the lines that undo a lock whose caller was told of an error.

## The fix

A grant is provisional until its caller has heard of it (`lock::client::provisional`). A `RecordCall` that fails, is dropped or is undone takes its grant back, so no caller has to remember to.
The owner keeps what it had before, and what its other threads have been granted meanwhile.

That also covers `F_SETLK`, an owner that held other ranges, a reply that the supervisor has overtaken, and the claims of running programs and of SQLite's WAL.

## The cost

A change from a write lock to a read lock that fails could still take effect, which [has since been fixed](failed-downgrade-takes-effect.md).

## The test

[`failed-wait-keeps-lock`](../../tests/bugs/stuck/failed-wait-keeps-lock.py) fails without the fix. Unit tests of `provisional` cover earlier ranges and several threads.
