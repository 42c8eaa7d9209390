+++
status = "fixed"
+++

# On a hard mount, a killed wait for a lock lasted until the disk was back

## How it showed

A program was waiting in `flock` when the disk went. Once the lease had ended, neither `kill -9` nor Ctrl-C ended it. One lost master is enough to end the lease.

## The cause

Only an `INTERRUPT` ends such a wait, and during a cover the supervisor holds those. The daemon [released the dying](../waiting-for-the-disk.md) only among calls that have a deadline.

## The fix

While it has no lease, a hard mount's daemon looks at its waiters four times a second, and interrupts those that a signal is ending.

## The test

[`killed-lock-waiter-awaits-disk`](../../tests/bugs/hangs/killed-lock-waiter-awaits-disk.py) fails without the fix.
