+++
status = "open"
class = "hangs"
issue = "**A healthy node may be fenced** when faults overlap, all masters are away, or a thousand members leave together. Sync what must not be lost."
stories = ["bad_links::a_reset_gets_no_node_fenced_while_two_masters_pass_only_small_packets"]
+++

# A healthy node may be fenced

## How it shows

A healthy node may be fenced when faults overlap, all masters are away, or a thousand members leave together. Sync what must not be lost.

## The cause

One case of the first kind is known. The links to most masters drop large packets, which nobody notices while all messages are small. Then one node's connections are reset. Its handshakes are large, so it alone goes silent, and is fenced for the masters' fault.
The second kind has never been seen: it is listed because the audit used to excuse any fencing then. In the third, up to 33 of 1,000 members were fenced.

The background is in [A thousand nodes](../a-thousand-nodes.md).

## What was tried

The audit now fails a run in which a node is fenced that no fault has touched. Three runs of `overlapping`, with 59 faults, and four outages of all masters showed none. That is too few to close those cases.
Leaving members now wait longer. [Two runs with a thousand](../a-thousand-nodes.md) then fenced nobody, but they had less load.
Two more, with the whole cluster on four cores of a busy machine, never came to the leaving: the benchmark ran out of descriptors and timed out taking its locks, and its starved clients were fenced.

A trial made every episode of the simulator a storm, and let it fence only the nodes that its faults had struck. It left out partitions, power cuts, deaths of a replayer, and an etcd that goes back.
Of about 650 seeds of `files` and 110 of `locks`, three failed, all for [one cause, which is mended](leaving-node-is-fenced.md).
What is left to try is to keep that judge, once it has been swept widely enough to be trusted, and to run a thousand members under that load.

For the known case, a cure was built and then undone. A master that still heard a node which had lost most masters asked every member to send large probes. It also counted a member as silent as soon as that said it had lost the master.
With two flawed masters, those then stood by and nobody was fenced, in five simulated cases of 200 runs each. [It did more harm than that](large-probes-stopped-the-farm.md) where all three had the flaw.
The fix that is left to try is to send each large probe on a connection of its own, where it can block nothing else.

## The test

In the simulator, `a_reset_gets_no_node_fenced_while_two_masters_pass_only_small_packets` is expected to fail. `audit run overlapping` and `audit run outages` judge the first two cases, and `make soak` runs them. The third case needs a thousand members.
