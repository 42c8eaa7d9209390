+++
topic = "fencing"
about = "nodes that keep pausing or are far away lose their hosting, and are fenced only for their toll"
+++

# Grading a node by what it costs others

**Conclusion.** A node that lags loses its hosting at once. It is fenced when others have waited 5 s for it while it stood still or its link was bad. The rule is `cluster::master::toll`, and [the manual](../docs/internals/recovery.md#nodes-that-lag) has its limits.
The fixed limits on links were meant to go, and have stayed.

## The problem

- A node that stood still for 3 s at a time [was never fenced](bugs/stuttering-node-is-kept.md), and a log took lines for a tenth of the time.
- A host with 30 ms of delay each way [was never replaced](bugs/poor-links-are-not-graded.md), and 89% of the tasks were late.
- Healthy nodes on the servers' machines [were fenced](bugs/nodes-beside-servers-are-fenced.md) for those machines' links.

## Whose fault a wait is

All of these were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Add up the time that calls wait for a node | A healthy host that waits for the stuttering reader runs up the same sum. So does a busy one |
| Add up its silences | That fences a node which holds nobody up, or one whose link to one master comes and goes |
| The node judges itself, and gives up | It cannot tell whether the whole farm stood still |
| The waits that others report, but only those in which the node itself says that it stood still | Chosen |

Callers report the peers that have kept them waiting for 0.25 s, and a master sees which locks are wanted. The node's next pulse says how late it is, and only then are those waits charged. None of this is sent while all is well.

On an overloaded machine many nodes are a little late. So a node reports from 125 ms and counts from 500, and every toll is forgiven while over a third of the others report, or have links in doubt.

## Moving the hosting

The mark is in the view, so that every node knows it. A caller that finds a marked host ousts it, by the request that it already had for hosts that do not answer.
If the host resigned instead, its own next call would take the lock back. A marked node still hosts what nobody else calls, so no work is left without a host.

The mark needs no witness, since it costs the node nothing. A single pause of a second sets it.
At first any master that had seen no lag for 30 s cleared it. Where a link was bad to one master only, two then set and cleared it hundreds of times a second, until a node lost track of the view. An old story of the simulator found that. A master now also leaves a mark for 30 s after it first sees it.

## Distance

TCP's average round trip includes up to 40 ms for an acknowledgement that is held back, and the time of an echo includes a busy process. The lesser of the two, over all masters, has neither. My first form took 9 s to find 30 ms on an idle link, since the average rises slowly, so it is now doubled. So 25 ms can be told from nothing, where the gauge needs 50.

Distance runs up no toll. A far node that waits in turn, for a hung node or its own write-back, would be charged for all of that wait. And a machine would lose its power for being 30 ms away.

## What was not replaced

The aim was one rule in place of the grading of links. The gauges have to stay as its senses, and they also move calls and shards off bad links.
But a bad link could have been left to run up a toll like any other. That breaks P79: such a node would be kept while it held nothing, and cost its one wait at any later time, or stall the next rebuild.
So a bad link on a sound network still fences at once. Only while most nodes have trouble with one server does the toll alone decide.
At first the simulator still fenced a node on the store's machine, because an idle node tests its link to the store only every 4 s. The masters now ask for that test when a node is far from them and near the disk.

A node that is fenced for its toll is not kept out afterwards. With no agent its joining is the proof that frees its locks, so keeping it out would turn a stall into a stop.

## What is left

- Pauses that make a pulse less than 0.5 s late count for nothing.
- A stuttering node that others need for more than hosting [costs them two or three pauses and a lease](what-one-failure-costs.md#the-stuttering-node), not one pause.
- A marked node can still be a deputy in a storm of creates.
