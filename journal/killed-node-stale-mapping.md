# Mappings and `sendfile` show old data for good, and `fstat` can give an old size

**This bug is open.**

## How it shows

Mappings and `sendfile` show old data for good, and `fstat` can give an old size, if a node's daemon, supervisor and undertaker are killed together, on a farm with no fence agent. Configure a fence agent that powers it off.

## The cause

A load from a mapped page runs no code, and nobody is left to empty the kernel's cache.

The background is in [The supervisor](the-supervisor.md).

## What was tried

The undertaker keeps away from what kills processes together. Beyond that, only a power fence can help.

## The test

[`killed-node-stale-mapping`](../tests/bugs/lost/killed-node-stale-mapping.py) is expected to fail.
