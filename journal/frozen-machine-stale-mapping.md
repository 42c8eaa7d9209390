# A machine shows old pages for a second, and believes an old reply

**This bug is open.**

## How it shows

A machine shows old pages for a second, and believes an old reply when it wakes from a freeze past its lease. Have a fence agent power it off.

## The cause

Its programs can run before the supervisor does, and a load from a mapped page runs no code.

The background is in [Late replies and old modes](late-replies-and-old-modes.md).

## What was tried

No cure is possible inside the machine. Holding its locks until a fence agent has powered it off cures it, and is done whenever an agent is configured. The bug remains on farms that have none.

## The test

[`frozen-machine-stale-mapping`](../tests/bugs/lost/frozen-machine-stale-mapping.py) is expected to fail.
