+++
status = "open"
class = "hangs"
issue = "**A healthy node is fenced** if it gets no processor for 5 s, or writes on a new SAN path, or if etcd is emptied just as a master starts and a node joins. Leave the daemon a processor, and back etcd up."
races = ["paused-node-is-fenced"]
+++

# A healthy node is fenced

## How it shows

A healthy node is fenced if it gets no processor for 5 s, or writes on a new SAN path, or if etcd is emptied just as a master starts and a node joins. Leave the daemon a processor, and back etcd up.

## The cause

In each case the cluster cannot tell a sound node from a dangerous one, and fences it by design.

The background is in [Detecting failures without fencing the healthy](../detecting-failures.md).

## What was tried

[A starting master that finds etcd empty](starting-master-begins-an-era.md) no longer gets anybody fenced by itself.

A daemon that gets no processor sends nothing, like one that has lost power. Its locks must move within 10 s, so it is fenced after 5.

Nothing was built for a new SAN path. A node that simply registered on it could undo a preempt that came just before, and write while its journal was replayed.
One fix is left to try, on real hardware: wait for all of the node's commands, register, and write again only if the key is still on the older paths too.

## The test

[`paused-node-is-fenced`](../../tests/bugs/stuck/paused-node-is-fenced.py) is expected to fail, though it may pass by chance. It stops a daemon for 8 s. The other two cases have no script.
