+++
status = "fixed"
+++

# Nodes on the servers' machines were fenced with no fault caused

## How it showed

In [the runs on separate machines](../where-the-time-goes.md#machines-were-fenced-with-no-fault-caused), four mounts were marked dead because "its network link is slow or loses packets, and others' do not".
All were on the store's or a master's machine. One was writing 1 GiB, got `EIO`, and stayed out for 72 s.

## The cause

In the same minutes most of the 96 other nodes logged a slow link to the store or to a master. A node on that machine has bad links to every other server, and the others' links to those are good. So it stands out.
The simulator shows that. The runs themselves were not traced. In [later ones with the fix](../the-farm-on-separate-machines.md#healthy-machines), no such node was fenced for its link.

## The fix

While most nodes have trouble with one server, a bad link alone fences nobody. Such a node is fenced only [if others wait for it](../what-a-node-costs-others.md).

The test is `a_node_on_a_servers_machine_is_not_fenced_for_that_machines_link`, in the simulator.
