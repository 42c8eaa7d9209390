# A node was fenced because most masters' links dropped large packets

## How it showed

In the simulator, the links of two masters of three dropped large packets, which nobody noticed while all messages were small. Then one node's connections were reset.
Its handshakes are large, so it alone went silent, and was fenced for the masters' fault. A brief delay on its link to the disk did the same, since any trouble makes a node send large probes.

## The cause

A master spares a silent node only if others are silent too, and the others had no reason to send anything large.

## The fix

The third master still hears the node, whose pulses say that it has lost most masters. Its echoes then ask every member to send large probes. If the two masters are at fault, all members lose them, and they stand by.
A node that has died or is wholly cut off sends no such pulse, so an ordinary failure causes no probes.

If only the masters' answers are dropped, the others' pulses still arrive, and each member counted as heard for 1.5 s after it had said that it had lost the master. That was too late in one run of nine.
So such a member now counts at once towards the crowd that makes a master more patient.

## The test

In the simulator's `bad_links`, `a_reset_gets_no_node_fenced_while_two_masters_pass_only_small_packets` and `nor_does_a_reset_or_a_brief_delay_if_they_drop_large_packets_only_one_way`.
Each of their five cases fails at its first seed without the probes. With the fix, each passed 100 seeds under both policies. None has been tried on a real network.

## The cost

An echo has one more flag. By reading: while a node is cut off from most masters but not all, every member exchanges 16 KiB with each master every 2 s, for the 3.5 s until it is fenced.
The farm waits once for the two masters' shards to move. While many members say that they have lost a master, it takes up to a second longer to accuse a silent one.

## What is left

[If all masters drop large packets](overlapping-faults-fence-nodes.md), the node is still fenced.
