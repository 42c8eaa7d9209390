# A dead member cannot be recovered until a repair

**This bug is open.**

## How it shows

A dead member cannot be recovered until a repair if it was given a slot with a damaged journal header, and had not yet written a new one. Use a disk that checks its own data.

## The cause

Replay cannot tell such a header from one that rotted in use. A lock client never writes a new one.

The background is in [A bad sector in a free slot kept nodes from working](bad-free-slot-blocks-mounts.md).

## What was tried

A node writes the header anew as it mounts, which leaves only that moment.

## The test

[`damaged-header-stops-replay`](../tests/bugs/stuck/damaged-header-stops-replay.py) is expected to fail.
