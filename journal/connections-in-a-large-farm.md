+++
topic = "speed"
about = "why nodes of a large farm call through a master until they call often"
+++

# Connections in a large farm

**The problem.** A joining node greeted 128 others, and kept a connection for good to every host that it had ever called. Each frame has a host of its own,
so in time every node had a connection to every other. For 1,000 nodes that is 120,000 handshakes at boot, and then half a million connections.
A real machine can keep 1,000. One machine with 1,000 mounts cannot keep them all.

| Option | What it costs | Verdict |
|---|---|---|
| Connect at the first call, and close when idle | Two handshakes for nearly every task, since its frame and log have new hosts. Each is three more round trips | Reasoned only |
| Only a few chosen nodes are hosts | A new election, and those nodes' renders pay for everybody | Reasoned only |
| Every call goes through a master | The masters carry the shared directory and log, which are most of the calls | Reasoned only |
| A master passes on the first 15 calls. The sixteenth dials, and 30 idle seconds close | Twice the messages for rare calls | Chosen: the route through a master was there already, for bad links |

A farm of up to 128 members is as before: every pair connects as it joins. Without that, the first seconds of a peak on 96 nodes would hold 4,560 handshakes.

A connection of a large farm carries one side's calls only. So that side can close it whenever it awaits no answer, and needs no farewell.

**In the simulator's night of 1,000 nodes** (one seed), the boot makes 3,000 connections, which are those to the masters.

**My wrong guess** was that nothing else would change. The act in which a master dies went from 0.2 s to 2.03 s. Its relayed calls failed as `Broken`, and a caller then waits 2 s
for its host to be declared dead. They now fail as `Rerouted`, and the act takes 0.12 s.
