# Unsynced stores to a mapping are lost with a supervisor

**This bug is open.**

## How it shows

Unsynced stores to a mapping are lost if a node's supervisor dies while the node has no lease, or its daemon is paused. The mount then gives `ENOTCONN`, so no sync confirms them. Call `msync` for what must last.

## The cause

The kernel's cache must be empty before the lease ends, and a dirty page leaves it only once its write has been answered. A supervisor keeps such pages in its own memory, and the undertaker keeps none.

## What was tried

All other changes [are now written back](supervisor-dies-in-short-outage.md). Keeping the pages in memory that all three processes share has not been tried.

## The test

[`supervisor-dies-with-kept-stores`](../tests/bugs/lost/supervisor-dies-with-kept-stores.py) is expected to fail.
