+++
topic = "fencing"
about = "how a fencing leaves a member that cannot finish it"
+++

# Duties in turns

A fencing stayed with its survivor until that one died. Three testers each found a way for one healthy node to fail at it for good:
[its agent](bugs/one-bad-agent-blocks-fencing.md), [its device](bugs/unscanned-node-blocks-fencing.md) and [its way to Ceph's monitors](bugs/ceph-fencer-without-monitors.md).
The sweep of a new era and the caretaker of vacant slots had the same flaw.

## What is built

A member holds a duty for a turn of 4 s, which each finished step renews. If the turn has run out at a failure, or while a preempt has no answer, the member hands the duty back, and the masters choose whoever has failed at it least.
The view keeps the turn's number, so an old word cannot take a later turn away. It also keeps the machines that are already off, or each turn would cut their power again as they boot.

Each further turn of the same member is twice as long. So a preempt that is slow for everyone still ends, and a duty that nobody can do changes the view less and less often.

The caretaker's post is a lock, and needs no view. It is given up after four rounds that meet a failure and free nothing, or after a sweep of free space that fails.

The simulator found three mistakes in the first build. The masters chose before the last failure was counted, and so gave the duty back to the same member.
Each sweeper gave the machines 15 s afresh. And a caretaker stepped down over orphans that were merely open.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| The masters take a late duty away | Its holder's replay may still write, after the locks have moved. Only a preempt could stop that, which fences a healthy node |
| A member that fails gives up | It needs no new message. But one damaged journal would have every node fenced in turn |
| A member whose write hangs gives up after a while | The same, if that part of the disk hangs for all. The masters already compare members' paths to the disk, so this is left to them |
| End a run of the agent with the turn | Real agents take longer than a turn, and an order that the controller has accepted cannot be taken back |
| **The holder hands it back, where nothing of its own is on its way** | See below |

## The cost

- Each unfit node that is chosen adds about 4 s, and the next waits out the lease again.
- An agent that hangs keeps the turn for its two minutes.
- A preempt that takes over 4 s is begun again on another node.
- It needs level 15. Until then a survivor tries again by itself, as before.
