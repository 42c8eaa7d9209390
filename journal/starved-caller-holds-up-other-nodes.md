# A starved program holds up other nodes

**This bug is open.**

## How it shows

A starved program holds up other nodes for up to 3.6 s, or 25 s for a `chown`. Leave the daemon `CAP_SYS_NICE`.

## The cause

The kernel takes a reply in only when its thread next runs, and nothing can withdraw it. Growth, shrinks, changes of names and changes of owner wait for that.

The background is in [One gate for sizes](one-gate-for-sizes.md).

## What was tried

The daemon lends such threads a processor, and timers bound the waits. No full cure is known.

## The test

[`starved-caller-holds-up-other-nodes`](../tests/bugs/stuck/starved-caller-holds-up-other-nodes.py) is expected to fail.
