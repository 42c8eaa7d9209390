+++
status = "fixed"
+++

# A free lock gives `EINTR` while its master is silent

## How it showed

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for free locks](free-lock-gives-eintr.md) has left. A local disk grants a free lock whatever signal comes (P19).
A script then showed it, with the masters paused for 3 s.

## The cause

After a signal the lock was tried once, for a second.

## The fix

That second now applies only to a caller that the master had told to wait, or that has been killed. For any other the try lasts until the call's deadline.

## The cost

The signal's handler is put off for as long as the master is silent, up to 25 s, as it is in any other call. The call then gives `EINTR`. At first it gave `ENOLCK`, which [broke long waits](signal-at-grant-gives-enolck.md).

## The test

[`silent-master-gives-eintr`](../../tests/bugs/answers/silent-master-gives-eintr.py) fails without the fix.
