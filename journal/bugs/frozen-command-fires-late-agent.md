+++
status = "open"
class = "hangs"
issue = "**A machine that is back at work can lose its power,** if a command such as `grow` or `bench` was fencing it and has been stopped or frozen. That lasts for the agent's two minutes at most. Kill such a command, and do not suspend it."
scripts = ["frozen-command-fires-late-agent"]
+++

# A frozen command's fence agent goes on

## How it shows

A command that has joined is given a dead node to fence, and is stopped while the agent runs. The node comes back with proof and serves. Then the agent cuts its power.

## The cause

A frozen recoverer's runs end because [its own machine loses its power](../no-lock-leaves-a-machine-with-power.md). A command is fenced without that.

## What is left to try

Masters could give fencings only to members that have a mount. A command that is alone in the cluster must still be able to fence, so that would not close it.

## The test

[`frozen-command-fires-late-agent`](../../tests/bugs/stuck/frozen-command-fires-late-agent.py), which a second reader wrote, is expected to fail.
