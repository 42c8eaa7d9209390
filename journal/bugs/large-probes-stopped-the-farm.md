+++
status = "fixed"
+++

# A cure for one node's fencing stopped the whole farm

## How it showed

It was found in the simulator, in an attempt to break a cure for [the fencing of a node whose masters drop large packets](overlapping-faults-fence-nodes.md). No release had that cure.

The links of all three masters dropped large packets, as they would behind one switch. Then one node was cut off from two masters, went deaf, or met a brief delay. The two others were creating files.

| | With the cure | Without it |
|---|---|---|
| Runs of 40 in which the other nodes waited 25 s and got errors | 39 | 0 |
| Their longest wait | 25 s | 0.1 s |
| Runs in which the one node was fenced | 1 | 40 |

With no flaw at all, two nodes of three that went deaf together were fenced after 14.9 s in place of 12.9 s, where about 12 s is promised.

The cure made no clear difference to a partial partition with 0, 15 or 25% of the masters' packets lost, or to a node that died just after masters had paused. Each had eight runs.
On a real network it passed `audit run bad-links` (seed 2827876433) and `audit run cuts` (seed 3227030053), whose faults come one at a time.

## The cause

A master that heard a node which had lost most masters asked every member to send large probes. A probe that cannot pass blocks its connection, so every member lost every master.
And members that said that they had lost a master counted as a crowd 1.5 s sooner, which made it more patient with those same members.

## The fix

The cure was undone, so the older bug is open again. That one costs one node its unsynced changes, and this one failed the calls of all.

## The test

`one_deaf_node_does_not_stop_the_others_while_all_masters_send_only_small_packets`, in the simulator's `bad_links`. It failed with the cure, and passed 60 further seeds without.

## The cost

Where just two masters of three drop large packets, a node that must dial again is fenced, as it was before.
