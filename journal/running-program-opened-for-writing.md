# A running program can be written to from another node

**This bug is open.**

## How it shows

A running program can be written to from another node if its execute bits are cleared, or set while it is open for writing. Replace programs by renaming.

## The cause

An open for writing takes the cluster's lock on running only if the file is executable at that moment.

The background is in [Locks that end with a close](locks-that-end-with-a-close.md).

## What was tried

Nothing has been tried. Taking that lock at every open for writing would cure it, and cost each a lock request.

## The test

[`running-program-opened-for-writing`](../tests/bugs/lost/running-program-opened-for-writing.py) is expected to fail.
