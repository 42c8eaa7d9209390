+++
status = "fixed"
+++

# A frozen command's fence agent goes on

## How it shows

A command that has joined is given a dead node to fence, and is stopped while the agent runs. The node comes back with proof and serves. Then the agent cuts its power.

## The cause

A frozen recoverer's runs end because [its own machine loses its power](../no-lock-leaves-a-machine-with-power.md). A command is fenced without that.

## The fix

The shell that guards a run now also wants a line from its starter, which says how long to wait for the next. A command gives what is left of its lease from the disk, four times a second.
So a run has been killed by the time that its command's fencing has waited out that lease, whether the command is frozen or cut off. This needs `timeout` of coreutils.

A command that has no slot yet is fenced without that wait. It has then been silent for 5 s, unless an operator ordered the fencing within 2 s of the freeze.

Giving fencings only to members that have a mount would not have closed it, since a command that is alone in the cluster must be able to fence.

## The test

[`frozen-command-fires-late-agent`](../../tests/bugs/stuck/frozen-command-fires-late-agent.py), which a second reader wrote, unchanged.
