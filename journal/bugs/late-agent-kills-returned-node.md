+++
status = "fixed"
+++

# A fence agent that was no longer wanted still cut the power

## How it showed

With a mock agent that took 8 s, a killed node was back and taking writes after 2.3 s, and the agent fired at 8.2 s. The fencing had only stopped waiting for the agent's process. The time limit did not end it either.

## The fix

A run is killed with its process group, and reaped, before the dead member leaves the view. Its machine serves nothing until then. [The decision](../no-lock-leaves-a-machine-with-power.md) has the options.

## The test

[`late-agent-kills-returned-node`](../../tests/bugs/lost/late-agent-kills-returned-node.py), with a mock agent.
