+++
topic = "locks"
+++

# One exchange for every recovery

## The problem

A node and a master can lose touch in four ways: they have never met, the connection is reset, the
master dies, or the shard moves to a master that has come back. Requests, cancels and demotes may
be in flight each time. Linux's DLM keeps resend marks on operations and rebuilds conversions as
they stood, and three races in our catalogue come from that (`remaster_crossed_conversions`,
`stale_resend`, `recovery_interrupted`).

## Options

Only the last was built (1436564). The others were reasoned about, not measured.

1. **Number and retransmit messages after a reset; report only to a new master.** A waiter keeps
   its place in the line. But it is two protocols, and the rarer one runs only on a bad night.
2. **The node reads the shard map and reports of its own accord.** Its report can reach a master
   that has not yet seen that view. Worse, a report from a connection that the node has given up on
   can arrive late, and erase locks that were granted since.
3. **The master invites.** Each invitation opens a numbered session. The node answers with its
   granted modes, then asks again for what it still wants. Anything from another session is ignored
   on both sides. A node needs no shard map, and nothing is ever retransmitted.

Option 3 is safe because a node's mode never exceeds the master's record, so the master may always
lower its record to the report. Its price: a reset sends a waiter to the back of the line, and costs
a full report.

## Conversion deadlock fell out of it

The plan was DLM's: refuse the later of two upgraders, which drops to UN and asks again. But the
master also has to turn an upgrader's SH into DF when a lock goes hot, and that loses rights too.
One rule covers both: an upgrader is called back like any holder, demotes with its request still in
the line, and is granted nothing until it has answered. That saves a round trip and an outcome. The
last clause matters: without it two nodes end up holding EX (see
[the planted bugs](checking-the-lock-machines.md)).

## Figures

From `examples/speed.rs` and `tests/scale.rs` (f7ca26f): both machines on one core, no network or
encoding. The machine has 32 cores and its load average was 70 to 120, hence the spread. These are
the best and worst of the runs with the code as it stands.

| | Best | Worst |
|---|---|---|
| Use of a cached lock | 53 ns | 154 ns |
| Request and release, one node | 0.48 µs | 0.63 µs |
| The same, 96 nodes in turn, 500,000 other locks held | 1.4 µs | 2.4 µs |
| First request, while the tables grow to 500,000 | 1.5 µs | 2.9 µs |
| Handoff between nodes | 0.7 µs | 1.8 µs |
| Rebuilding 500,000 locks from 96 nodes | 159 ms | 283 ms |
| 1,000 readers take a lock, then a writer recalls it | 1.2 ms | 5.2 ms |

The aim was a million requests a second. One node reaches 1.6 to 2.1 million, but 96 nodes' tables
sharing the core with a full master reach only 0.35 to 0.7 million. The profile is flat, and highest
where a table is first touched, so we take that to be cache misses.

A wrong guess: that the tree which finds a member's session, three times for each request, was the
cost. A hash map gave 1.3 µs against 1.4, far inside the noise, so the tree stayed.

A lock with one holder costs a master 77 to 142 bytes, depending on how full its hash table is. The
limit was 300. Compatible holders all share one mode, so it is stored once, and queues exist only for
contended locks.
