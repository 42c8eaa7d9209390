+++
status = "open"
class = "hangs"
issue = "**On Ceph, a healthy node can be fenced after an outage of the whole network**."
races = ["ceph-outage-fences-healthy-node"]
+++

# On Ceph, a healthy node can be fenced after an outage of the whole network

## How it shows

A model, as a tester of 0.7.0, found it.

The network between all nodes and Ceph drops everything for 24.5 s. Ten seconds into that, a program on one node reads a file. Seconds after the network is back, that node is fenced for lacking the disk.
Its link is as sound as the others'. Its holders of locks are killed, and with a fence agent its machine loses its power. The mounts are hard.
Right: while the disk answers nobody, nobody is fenced, and work goes on within moments of its return (P82, P81, P377).
It takes one fault. One OSD serves no lease here, as nearly all OSDs of a real Ceph do not. With CONTROL=1 the program reads only once the network is back.

## The cause

Librados keeps its connection to an OSD, and TCP doubles its pause after each lost packet. The leases' connections try again 26 s into the cut. The reader's began its pauses
later, and so tries only after 37 s. Meanwhile the other nodes reach that OSD on connections that were idle, which `Hearing::is_cut_off_alone` takes for proof.
The block store's client replaces a connection that has been silent for 2.5 s. Nothing in crates/ceph does.

## What was tried

Nothing yet.

## The test

[`ceph-outage-fences-healthy-node`](../../tests/bugs/stuck/ceph-outage-fences-healthy-node.py) is expected to fail.
