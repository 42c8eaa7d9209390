+++
status = "open"
class = "false-errors"
issue = "**A free file lock gives `EINTR` if a signal comes during the call**."
scripts = ["free-lock-gives-eintr"]
+++

# A free file lock gives `EINTR` if a signal comes during the call

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

A program with a signal handler, here for a timer, takes a lock that nobody else wants, by `flock` or `F_SETLKW`. Some of the calls give EINTR. There is no fault, and only one process.
Right: a signal interrupts a waiter, and a free lock is granted (P30, P19), as in a local folder. With CONTROL=1 there is no timer.

## The cause

By reading: `change_lock` in crates/mount/src/handles/locks.rs lets a signal end the look at the caller, and the first question to the master, before anything is known to be in the way.

## What was tried

Nothing yet.

## The test

[`free-lock-gives-eintr`](../../tests/bugs/answers/free-lock-gives-eintr.py) is expected to fail.
