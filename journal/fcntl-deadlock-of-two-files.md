# An `fcntl` deadlock is never found

**This bug is open.**

## How it shows

An `fcntl` deadlock is never found if it spans two files, or over 8,192 locks. Lock files in one order; a signal ends the wait.

## The cause

A master searches for deadlocks within one file, and other files may have other masters.

The background is in [Record locks only rise at the master](record-locks-only-rise-at-the-master.md).

## What was tried

In a trial, one master had all `fcntl` locks and searched them all. That ended it, but the search had no bound.

## The test

[`fcntl-deadlock-of-two-files`](../tests/bugs/stuck/fcntl-deadlock-of-two-files.py) is expected to fail.
