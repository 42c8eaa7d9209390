+++
status = "fixed"
+++

# A free file lock gives `EINTR` if a signal comes during the call

## How it showed

An independent tester of the clients and gateways found it, on release 0.5.0.

A program with a signal handler, here for a timer, takes a lock that nobody else wants, by `flock` or `F_SETLKW`. Some of the calls give EINTR. There is no fault, and only one process.
Right: a signal interrupts a waiter, and a free lock is granted (P30, P19), as in a local folder. With CONTROL=1 there is no timer.

## The cause

In release 0.5.0: `change_lock` in crates/mount/src/handles/locks.rs lets a signal end the look at the caller, and the first question to the master, before anything is known to be in the way.

## The fix

After a signal the wait is withdrawn, and the lock is tried once without waiting. The call gives `EINTR` only if that fails.

## The cost

An interrupted wait takes a few more round trips, and up to a second if its master or the holder's node is silent. A free lock whose master was silent for that long still gave `EINTR`, which [has since been fixed](silent-master-gives-eintr.md).

## The test

[`free-lock-gives-eintr`](../../tests/bugs/answers/free-lock-gives-eintr.py) fails without the fix.
