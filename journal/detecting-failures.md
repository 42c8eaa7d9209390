+++
topic = "fencing"
+++

# Detecting failures without fencing the healthy

## The problem

One failure may add 10 s to a wait, and we aim for 3. But the nodes share their cores with 4,000 busy
processes, and fencing a healthy one loses its unsynced work. No single timeout serves both ends.

## What was chosen

The alternatives named here were reasoned about, not built.

**Two kinds of evidence.** A refused connection means that the process is gone, and is acted on in
milliseconds. Silence may mean anything, and gets 5 s, which with the lease leaves nearly 3 of the 10 spare.
So the 3 s aim is met for a kill, and not for a freeze or a cut. A closed connection alone proves nothing: it only makes the master
try the node's port.

**Not etcd's leases.** They measure a node's link to etcd, which is the one link that it does not need.

**Nodes vote on masters, and masters on nodes.** A master that has lost a node writes an accusation in the
view, and a majority of them marks it dead. That costs one more write than gossip between masters would, and
saves a protocol. Nodes report the masters whose echoes have stopped, which covers cuts in one direction.

**When a link is bad, the master goes.** Its shards move in a fraction of a second and nothing is lost. It
waits as a standby until every node reaches it. The limit for that (4 s) is shorter than the one for a node (5 s), so
it always comes first. A bad link between two nodes costs nobody anything: their calls go through a master.

**Silent voters count.** My first rule was a majority of the nodes that a master hears. On paper, a master
cut off with one node and etcd would then bench the other two and accuse the other 95. So the majority is of
all live members. But after a power cut those are all silent for ever, so they stop counting once the
ledger's serial number, which a working farm advances every 5 s, has stood still for 15.

**Time is counted only while awake.** A detector's clock advances at most one period at each reading. A crowd of
late nodes accrues suspicion at a third of the rate, and a master that hears nobody accrues none. A silent disk counts
against a node only while others are renewing.

## Figures

Real processes with mutual TLS, on a shared 32-core machine at a load average of 60 to 400.

A master killed at 20,000 requests/s, with 96 clients and 500,000 locks on each master (2b0d23c):

| Run | Kill to new view | New view to all shards granting | Longest wait of the run |
|---|---|---|---|
| 1 | 44 ms | 78 ms | 0.55 s |
| 2 | 44 ms | 270 ms | 0.57 s |
| 3 | 50 ms | 282 ms | 0.55 s |

An earlier run (18cffd7) that also restarted the master had a longest wait of 1.9 s; its median of 11 ms
shows that the machine was overloaded throughout.

The longest wait on another node, from the audit with four mounts (2da34e8 and 69c107a):

| Fault | Seconds |
|---|---|
| Master killed | 0.1 |
| Store restarted | 1.1 |
| Node killed | 2.1, 2.2 |
| Master frozen or cut off | 2.9, 2.9, 4.9 |
| One node cut from one master | 4.4 |
| Node frozen or cut off, fully or one way | 6.5 to 8.6 |
| Node cut from the disk | 8.0, 8.4 |

Saturation (2b0d23c): the whole cluster and 12 clients on two cores with 250 spinning processes for 25 s, all
at normal priority. Nobody was accused, and the longest wait was 0.36 s. The kernel's session groups shielded
the masters and the store, though not the clients, so this is weaker than it sounds.

The lease has since been hidden in the silence: [shortening-the-stall.md](shortening-the-stall.md).

## A link that is slow, and not cut

On real machines, a second of delay on one node's link stopped the farm for as long as it lasted. The node was never silent, and each
renewal was answered, though too late to give it a lease. Healthy nodes got 438 errors. The same delay on a master made waits of 20 s.

Timing the renewals or the pulses was rejected by reasoning: a busy disk, a starved node and an overloaded master all look the same that way, and
moving an overloaded master's shards overloads the next. The kernel's own measure of a connection's round trip has none of those in it. So a node reports
the masters that are 0.4 s away or more. If it says so of most masters for 3 s, and at most a third of the nodes do, it is fenced and kept out. If most nodes
say so of one master, that master stands by. Lost packets did not show in this measure. That rule has since been replaced: see
[health-is-progress.md](health-is-progress.md).

## Known limits

A node that is starved for 5 s while all others run well looks exactly like a frozen one, and is fenced. Daemons
raise their own priority to make that unlikely.
