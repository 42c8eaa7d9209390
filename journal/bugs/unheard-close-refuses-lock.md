+++
status = "fixed"
+++

# A lock was refused after a close that its holder's daemon could not wait for

## How it showed

A `flock` was refused just after its holder had closed the file, while the holder's daemon had no descriptors left.

## The cause

Before a lock is refused, the holder's daemon [makes a call through its own mount](close-behind-reads-keeps-lock.md), to hear of the closes that are on their way.
It ignored a failure of that call, though one that never reached the kernel proves nothing.

## The fix

The call is made again until it succeeds, or the mount has ended. The node that asked gives `ENOLCK` if its own call runs out of time first.

## The test

The second case of [`close-behind-reads-keeps-lock`](../../tests/bugs/stuck/close-behind-reads-keeps-lock.py).

## The cost

By reading: while a daemon has no descriptors, calls that meet one of its locks wait, where they were refused at once.
