+++
topic = "fencing"
about = "one beat for all timers, and a small etcd"
+++

# What an idle node costs

## The problem

A thousand mounts did not come up on six cores, because idle nodes filled them: 512 took 3.1 cores. Slots, threads, sockets and memory did not run out.
An idle daemon woke over 50 times a second, for a dozen timers that each had a phase of its own. A wake of a cold process costs about 0.1 ms on these virtual machines, and the work far less.
The aim is 0.1% of a core for a node, with its share of the servers.

## What changed (2cbbec05)

48 idle nodes on 4 cores of a busy machine, in one run each of a build that is not optimised for timing. The changes were measured together, but the rows mostly tell them apart.

| For each node | Wakes/s before | After | % of a core before | After | Change |
|---|---|---|---|---|---|
| The daemon | 52.5 | 6.5 | 0.457 | 0.136 | Regular work falls on multiples of 0.5 s. The lease is published when it changes |
| The store | 10.7 | 2.3 | 0.157 | 0.050 | A node that has moved no data for 4 s probes its link every 4 s, and not 8 times a second |
| The undertaker | 4.1 | 0.7 | 0.089 | 0.005 | While all is well it waits on its socket and the lease, and reads nothing in `/proc` |
| The masters | 7.2 | 6.9 | 0.090 | 0.098 | None |
| etcd | 5.1 | 5.2 | 0.028 | 0.030 | None. It does not grow with the nodes |
| All | | | 0.84 | 0.34 | |

With 128 nodes it was 0.25%, since the servers stay warmer. **That misses the aim.** What is left is two pulses a second to each of three masters, and two renewals: some 16 wakes, which cost over 0.1% whatever they do.

With 1,000 nodes on a quiet machine of 32 cores it is 0.124 and 0.125%: the daemon 0.065, the masters 0.037 and the store 0.014. Two later runs, with the volume in memory, gave 0.149 and 0.155, since the store took 0.037. With 96 nodes it is 0.20 to 0.25.
A trace of a resting daemon shows about four sends, four receives and three readings of links in each beat, and next to nothing else.

- One pulse a second was not built. A pause of 4 s must fence nobody and a silent machine may cost 6 s, and a longer pulse comes off one or the other.
- Pulsing to one master in turn would need the masters to trust each other's word of a node, and they have no connections.
- A beat that is common to all of a machine's nodes would let the servers take them in one wake. But only a test has many nodes on one machine.

A plea for a bridge was first due 0.2 s after a renewal began. That timer would have woken the node though it was nearly always cancelled, so pleas now begin at the next beat.

It has two prices. A loan of real time can outlast a paused daemon by 1.75 s in place of 0.25. And a fault on a resting node's link to the store may be found up to 4 s later.

## etcd (ba4abae3)

etcd keeps its last 7,000 requests in memory. Each had two views, since a swap compares by value, and the disk's serial changes the view every 5 s. In a trial, 7,900 swaps of 66 kB took it to 1.8 GiB.

Moving the serial out of the view would have changed what is stored, and every argument about a store that goes back. Instead `store::patch` writes such a view as its two changed ends, in a second key, and a swap compares that.
Nothing above the register knows. A unit test with a thousand members and 7,000 views requires under a thirtieth of the bytes. Over the first 500 it is only a 24th, since the eight views after a large join go whole. etcd's memory was not measured again.

## Joins and deaths

These were [gathered into few views already](a-thousand-nodes.md). In one run on 4 cores, 128 mounts came up in 9.8 s. When 32 were killed at once, another node had read a file of each after 1.7 s, and nobody else was fenced.
A thousand [came later](a-thousand-nodes.md#a-thousand-real-mounts). A daemon's start took 0.10 s of processor among 48 nodes, and 0.18 s among 128. Our guess is its greetings to the others.
