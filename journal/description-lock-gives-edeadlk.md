# An open file description's lock gives `EDEADLK`

**This bug is open.**

## How it shows

An open file description's lock gives `EDEADLK` if two descriptions wait for each other. Try again.

## The cause

FUSE does not say which `fcntl` locks belong to a description, so the search for deadlocks covers them too.

The background is in [Record locks only rise at the master](record-locks-only-rise-at-the-master.md).

## What was tried

No cure is known in FUSE.

## The test

[`description-lock-gives-edeadlk`](../tests/bugs/wrong/description-lock-gives-edeadlk.py) is expected to fail.
