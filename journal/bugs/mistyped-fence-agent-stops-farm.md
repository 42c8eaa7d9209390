+++
status = "fixed"
+++

# A mistyped fence agent passed in silence

## How it showed

Nodes mounted, and `status` said that all was well. The first node that died was never fenced, and other nodes got `EIO` after 25 s.

## The fix

A node tries the agent before it mounts, and is refused if it cannot be run. [The decision](../no-lock-leaves-a-machine-with-power.md) has the options.

## The test

[`mistyped-fence-agent-stops-farm`](../../tests/bugs/stuck/mistyped-fence-agent-stops-farm.py), with a mock agent.
