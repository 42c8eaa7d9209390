+++
status = "open"
class = "false-errors"
issue = "**A signal makes a wait for a free file lock give `EINTR`, if its master is silent for a second.** Try again."
no_test_yet = "It needs `free-lock-gives-eintr` with a paused master."
+++

# A free lock gives `EINTR` while its master is silent

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for free locks](free-lock-gives-eintr.md) has left. A local disk grants a free lock whatever signal comes (P19).

## The cause

After a signal the lock is tried once, for a second.

## What is left to try

Wait for the call's whole deadline. That would delay the signal's handler as long.
