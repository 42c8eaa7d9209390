+++
status = "fixed"
+++

# `grow` spared a dead mount's machine the fence agent

## How it showed

An independent tester of [the first fix for a second mount](second-mount-spares-fence-agent.md) found it. While the agent was failing, a mount's three processes were killed, and `grow` was run on that machine.
The mount's locks moved, and its mapping showed old bytes.

## The cause

`grow` joins under the machine's name, and so named the dead mount as its predecessor.

## The fix

A member without a mount names no predecessor that had one.

## The test

[`grow-spares-agent`](../../tests/bugs/lost/grow-spares-agent.py) failed without the fix.

## The cost

Such a machine now loses its power, as it would have without the `grow`.
