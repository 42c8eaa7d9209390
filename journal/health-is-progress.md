+++
topic = "fencing"
+++

# A link's health is its progress

**Conclusion.** Each end of a link grades it from the kernel's own TCP counters, and probes it when they look wrong. A
connection is not trusted until it has carried a full-size packet each way. A member whose links are bad, while the
others' are not, is fenced once and is not let in again until its links have passed a trial. A master whose link is bad
stands by, and calls between nodes go around a bad link. The code is `cluster::gauge`, `cluster::member::health` and
`cluster::master::judge`.

## The problem

The failure detector asked only whether echoes came. Three kinds of link pass that test and still stop the farm.

- **A path that drops large packets.** The first long message stuck for good. The node fell silent, dialled again, got
  an echo on the new connection, and stuck again on its report. Each redial counted as contact, so nobody was blamed, and
  other nodes got `EIO` for as long as it lasted.
- **Loss, or 0.2 s of delay.** The one rule for slow links began at 0.4 s, and did not see loss at all. Others waited 17 s.
- **3 s of delay.** The rule needed the node to be heard, and to say itself that it was slow, over the slow link.

No test saw these because neither the simulator nor the audit could make them. Both could only cut a link.

## What is measured

| Option | Why not |
|---|---|
| Time the pulses | A busy master or a starved node looks the same, and moving a busy master's shards overloads the next. |
| Probes over UDP | A process has to answer them, so the same; and they need ports of their own. |
| Count retransmissions | TCP resends a packet when a busy peer is slow to acknowledge it. |
| **Retransmissions less reported duplicates, and the smoothed round trip** | Chosen. The peer's kernel answers, so no process can spoil either. |

These were reasoned about; only the last was built. A sender can count only its own losses, so the master grades the way
back and says so in its echo. It can also accuse a member without hearing it, which is what 3 s of delay needs.

An idle link carries two packets a second, too few to judge. So one lost or late packet makes a link *doubtful*, and it is
then probed 40 times a second. It is *bad* after 2 s of round trips over 0.1 s, or of losing more than one packet in
twelve. A broken connection counts as a loss, so a link that is reset for ever is bad too. It is good again after 64 clean
packets in a row. The grade belongs to the link and not to the connection.

## The way back from the store

Only a sender can count its losses, and the store said nothing of its own. So a link that lost packets only on the way *from* the store looked
good, and in the simulator other nodes' calls still took over a second after the first ten. Now the store answers a ping with its kernel's counts for that
connection, and the node grades them with a second gauge. The store judges nothing and remembers nothing. The cost is that every node pings eight times a second,
even when all is well. Counting packets that arrive out of order would have needed no ping, but a link with one answer in flight has none.

## Slight delays

The limit was 0.1 s because TCP holds an acknowledgement back for 40 ms if it has nothing to send with it, and probes got no answer. With 80 ms of delay on one
node's link, every one of the other nodes' calls in the simulator's test was slowed, for as long as it lasted. Simply lowering the limit would have fenced healthy nodes in three ways.

| Danger | Rule |
|---|---|
| Probing adds 40 ms to what is measured, so a link in doubt could condemn itself | Masters and peers now answer a probe. Masters' own probes are still unanswered, so their gauges keep the old limit. |
| On a network where every link is near the limit, one is over it | A link is in doubt from 50 ms, and bad from 70. Links in doubt count as sharing the trouble. |
| A node that streams fills the queue on its own link | While it moves 4 MB a second, a slight delay only puts its links in doubt. |

Such a link is bad after 4 s and not 2, since it does little harm meanwhile, and idle nodes take 2 s to notice a delay that they share.

## Large packets

Dialling again with a smaller segment size would keep the node working. But it would hide the fault, and each new
connection would first have to stall. Instead, every handshake is padded to 16 KiB each way, the store's too. A link that
cannot carry that is simply a cut link, for which all the rules exist.

That leaves connections that were made before the fault. They stick one at a time, as each meets its first long message,
and the masters would be benched in turn before the node was fenced. So trouble on any link makes a member send a large
packet on all its links to masters, and have one sent back.

## Whose fault it is

A member is blamed only if at most a third of the others share its trouble. Two races made that harder than it sounds.

- **A shared fault is noticed first by the busiest node.** So a link is never bad in under 2 s. For the link to the disk,
  which is a single idle connection on most nodes, the masters also ask all others to probe theirs before they act.
- **A shared fault ends at different times.** I had not thought of this. The simulator fenced the last node to recover, in
  the first run of `a_flaw_that_all_links_share_gets_nobody_fenced`. A link now counts as sharing the trouble for 5 s more.

I also expected the master's own grade to settle 3 s of delay. It took 10.1 s in one seed: a master only answers, so with
the pulses late it sent nothing, and measured nothing. It now sends a probe on any link that has delivered nothing for a pulse.

A node that was fenced starts its next incarnation with every link graded bad. That costs it 1.6 s when the fault is
over, and keeps it out while it is not. A freshly started daemon has no such memory, and can cost the farm one fencing.

## Figures

The longest wait on another node, in seconds. The simulator's are the range of 12 runs in each direction, with three nodes.

| Whose link | Flaw | Simulator | Audit |
|---|---|---|---|
| A node's | 0.2 to 1 s of delay | 2.0 to 3.5 | 4.1 to 5.2 |
| | 3 s of delay | 5.0 to 8.9 | 5.2 to 6.9 |
| | 25% loss | 1.8 to 5.3 | 2.8 to 5.1 |
| | A small MTU | 4.5 to 7.9 | 4.9, 5.0 |
| | 80 ms of delay | 2.0 to 2.3 | 4.3 |
| A master's | Any of those | 0.4 to 3.6 | 1.7 to 3.4 |
| Node to master | | 0.4 to 4.4 | 0.7 to 4.4 |
| Node to store | | 2.0 to 8.0 | 3.1 to 7.2 |
| Store to node only | 25% loss | 2.0 to 6.7 | 4.0 |
| Node to nodes | | Up to 4.2 | 2.4 to 6.1 |

A fenced node worked again 2.0 to 4.1 s after its link was mended. The audit ran on a shared machine, at loads of 20 to 130.

**One of those seven runs failed** (`bad-links`, seed 7, four nodes). Two waits that began late in a fault took 3.6 and 2.1 s,
where the limit was 2.1. They fell in the same 40 s, during a build that halved the farm's pace even between the faults, and during
the first the bad node had been out for 15 s. So the machine is the likely cause, but that is not proved, and the limit stands.

That run's record is gone, so we ran its seed again, once, with the code from before the two changes above, at loads of 35 to 50. A second program timed a
sync and a sleep 20 times a second meanwhile. Neither was ever 0.4 s late, and the run passed; the longest without a fault was 0.13 s. So the seed's faults
alone do not cause such a wait, but this does not show what did. The audit could not tell, because it recorded nothing about its own machine.
It now notes each time that a sync or a wakeup takes over half a second there. The notes excuse nothing, but the next such failure will say which it was.

At 49bafaa the audit fails on loss, at a node or a master, because the waits go on, and on a stranger at the store's port. It passed
there on the delays that it drew, which cost 4.7 to 9.6 s, and on a small MTU at a node, whose link to the store stuck first.
A run with `small-mtu-to-master` fails there too (seed 21).
A limit of 1,450 bytes is no test of the MTU's bug at all: TLS cannot shake hands under it, so it was always a plain cut.

## What is left

- The aim of 3 s is met only for a master's link. A node costs 2 s to be sure and 2 s of lease, or the 5 s of silence.
- The link to a SAN is judged only by [the time that renewals take](bugs/slow-data-connection-is-kept.md).
- Any limit has links just under it. One with less than 70 ms of delay, or under 0.1 s while its node streams, still slows those who share
  that node's files, by a few of its round trips for each call. Fencing costs a node its unsynced data, so we leave that to the operator.
- The padding does not find an MTU fault above 16 KiB. By reading, its stuck connections would count as a link that keeps
  breaking, but only after about 15 s.
