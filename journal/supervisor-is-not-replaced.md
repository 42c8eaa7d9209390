# A node stops, and gives `ENOTCONN`

**This bug is open.**

## How it shows

A node stops, and gives `ENOTCONN`, if its supervisor dies. Let systemd start it again.

## The cause

Without a supervisor nobody could empty the cache of a frozen daemon, so the node writes everything back and leaves.

The background is in [The supervisor](the-supervisor.md).

## What was tried

Starting another supervisor has not been tried.

## The test

[`supervisor-is-not-replaced`](../tests/bugs/stuck/supervisor-is-not-replaced.py) is expected to fail.
