+++
topic = "fencing"
+++

# Who writes the view, and how it spreads

## The problem

The view is one value in etcd. Three demands pull on it: 96 nodes, and later 1,000, may join at once;
the farm must go on while etcd has no quorum; and departures must be causal. The last means that if C is
granted a lock that dead D held, anyone whom C then calls already knows that D is dead, or else a host
could still take D's operations after its orphans were reaped.

## Options

The first two were reasoned about and not built.

1. **Each node swaps itself in, and watches the key.** N joiners race, one wins each round, and each
   round rewrites and broadcasts a value of size N. A watch also gives no order against the lock
   connections, so causality would need a second mechanism.
2. **An elected master writes.** No races, but an election is one more thing that can fail, and its
   timeout would add to every failover of that master.
3. **Any master writes; nodes only tell masters what they want.** Chosen.

A node's *pulse* repeats all that it wants and has seen, so nothing is acknowledged or retried. Each
master works out the next view from its pulses (`master/judge.rs`, pure) and swaps it in. Three may race;
the losers read, and find nothing left to do. The swap compares values, since revision numbers repeat
after a restore.

Views then travel as steps on the lock connections, ahead of the grants that follow from them, and nodes
carry them on to masters that lack them. So there is no watch, masters have no connections to each
other, and a master or node that is cut off from etcd alone notices nothing. A call between nodes names
the caller's last change of roster, and the callee waits until it has that view. That is all of causality.

## Figures

96 lock clients joining at once, three etcd members, mutual TLS, on a 32-core machine at a load average
of 60 to 70. One run each.

| | Views written | First to last admission |
|---|---|---|
| Swap as soon as there is a change (18cffd7) | 73 | 0.82 s |
| Gather routine changes for 40 ms (2b0d23c) | 13 | 0.59 s |

I had assumed that etcd's own latency would batch the joins. It hardly did: they were admitted almost
one by one, which is N views sent to N nodes.

Idle, with 96 clients, over 10 s (18cffd7): 0.2 to 0.3% of a core for each master, 0.2% for the store, and
under 0.1% for each client. One etcd member used 3.8%.

## A bug that the count of views exposed

A view remembers the stamps of its last 256 ancestors, to tell them from forks. I had thought of 256 as
a long time, until three short benchmarks took the epoch to 364. A node that wakes from a pause reads one
master's whole backlog and then the next master's, which starts more than 256 views back. It would have
taken that for a fork and given up, though nobody had fenced it. Found by reading the code after seeing
that number; `very_old_news_is_no_fork` covers it.

## A bug that hid from the simulator

Members announced a new view to their tasks through tokio's `watch` channel, which spreads its waiters over
several lists at random. So a seed did not replay: two seeds that never ended in a long run both ended at once
when run alone, with a different trace hash each time. It is a plain `Notify` now.

## What it costs

- A master that cannot reach etcd cannot act on a holder that ignores its callbacks, and must [ask to be relieved](bugs/stuck-holder-without-etcd.md).
- Each change still costs each node a copy of the view, which is linear in nodes.
