+++
status = "fixed"
+++

# Closes that each had a deadline of their own

## How it showed

With the masters away, an `execve` by a program that had locked four files took 100 s.

## The cause

A flush waited for its unlock outside its call's deadline, so each close of one call waited its own 25 s.

## The fix

The flush waits only until the call's deadline. The unlock goes on without it.

## The test

`tests/bugs/stuck/exit-outlasts-deadline.py`.

## The cost

None. A node that is refused the lock meanwhile [asks its holder](../locks-that-end-with-a-close.md), whose answer follows the unlock.
