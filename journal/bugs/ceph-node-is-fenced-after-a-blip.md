+++
status = "open"
class = "hangs"
issue = "**On Ceph, a node that loses the storage's network for 4 s is fenced**."
scripts = ["ceph-node-is-fenced-after-a-blip"]
+++

# On Ceph, a node that loses the storage's network for 4 s is fenced

## How it shows

A model, as a tester of 0.7.0, found it.

On Ceph, one node's link to the storage drops everything for 4.2 s, and is then sound. Over a second after that, the masters fence the node for lacking the disk.
Its holders of locks are killed, and with a fence agent its machine loses its power.
Right: a node is fenced only if it alone lacks the disk for 6 s (P72), and works again soon after a cut (P81). On the block store the same blip fences nobody.
It takes one short fault. With CONTROL=1 the disk is the block store, with the same blip.

## The cause

Librados keeps its connection to an OSD, and TCP doubles its pause after each lost packet, so it tries at about 3.3 s and next at 6.6 s. The renewal of the lease waits for that.
The block store's client replaces a connection that has been silent for 2.5 s. Nothing in crates/ceph does.

## What was tried

Nothing yet.

## The test

[`ceph-node-is-fenced-after-a-blip`](../../tests/bugs/stuck/ceph-node-is-fenced-after-a-blip.py) is expected to fail.
