# A machine shows old pages for a second, and believes an old reply

**This bug is open.**

## How it shows

A machine shows old pages for a second, and believes an old reply when it wakes from a freeze past its lease, on a farm with no fence agent. Configure a fence agent that powers it off.

## The cause

Its programs can run before the supervisor does, and a load from a mapped page runs no code.

The background is in [Late replies and old modes](late-replies-and-old-modes.md).

## What was tried

No cure is possible inside the machine. If a fence agent is configured, the node's locks now move only once that has succeeded.

## The test

[`frozen-machine-stale-mapping`](../tests/bugs/lost/frozen-machine-stale-mapping.py) is expected to fail.
