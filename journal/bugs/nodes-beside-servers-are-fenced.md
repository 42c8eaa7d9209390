+++
status = "open"
class = "false-errors"
issue = "**A node on the store's or a master's machine can be fenced for a slow link** when that machine's link is overloaded. Keep nodes off the servers' machines."
cannot_show = "It was seen only on 100 separate machines that were joined by tunnels, and has not been traced."
+++

# Nodes on the servers' machines were fenced with no fault caused

## How it shows

In [the runs on separate machines](../where-the-time-goes.md#machines-were-fenced-with-no-fault-caused), four mounts were marked dead because "its network link is slow or loses packets, and others' do not".
All were on the store's or a master's machine. One was writing 1 GiB, got `EIO`, and stayed out for 72 s.

## The cause

It has not been traced. In the same minutes most of the 96 other nodes logged a slow link to the store or to a master, so those machines' tunnels were probably late.
The guess is that such a node, whose link is its server's, is blamed for what all the others see of that server. Fencing it then cures nothing.

## The next step

Put a node and the store in one network namespace, shape that link, and load it from other nodes.
