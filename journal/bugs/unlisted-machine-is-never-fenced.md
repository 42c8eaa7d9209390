+++
status = "fixed"
+++

# A machine that the agent could not find was let in

## How it showed

An agent needed each machine's address, and a node with no entry mounted all the same. When it died, the agent failed 25 times in 25 s, and a read of its file gave `EIO`.

## The fix

A node runs the agent with `action=status` for itself before it mounts, and is refused if that fails. [The decision](../no-lock-leaves-a-machine-with-power.md) has the options.

## The test

[`unlisted-machine-is-never-fenced`](../../tests/bugs/stuck/unlisted-machine-is-never-fenced.py), with a mock agent.
