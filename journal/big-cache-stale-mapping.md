# Mappings and `sendfile` show old data for seconds

**This bug is open.**

## How it shows

Mappings and `sendfile` show old data for seconds if a node with gigabytes mapped crashes or is cut off, on a farm with no fence agent. Configure a fence agent that powers it off.

## The cause

A fenced node's locks move when its lease is over, however long its kernel takes to drop its pages. With 8 GB mapped by 84 programs that is about 4 s.

The background is in [The supervisor](the-supervisor.md).

## What was tried

Stopping every program that maps a file during the purge narrowed the race in a trial, but did not close it. A configured fence agent is now waited for. Without one, only a report of an empty cache would be certain, and that cannot cross a cut link.

## The test

[`big-cache-stale-mapping`](../tests/bugs/lost/big-cache-stale-mapping.py) is expected to fail.
