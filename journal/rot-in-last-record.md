# Fsynced changes are lost silently

**This bug is open.**

## How it shows

Fsynced changes are lost silently if a crashed node's last journal record rots. Use a disk that checks its own data.

## The cause

A bad last record cannot be told from a write that the crash tore, so replay ends before it.

The background is in [Journal byte ranges, and cancel them with Forget records](byte-range-journal.md).

## What was tried

Nothing has been tried. Writing each record twice would cure it, at the price of a new format.

## The test

[`rot-in-last-record`](../tests/bugs/lost/rot-in-last-record.py) is expected to fail.
