+++
status = "fixed"
+++

# A repair takes running nodes for crashed ones if the store is down

## How it showed

An independent tester of the operator's tools found it, at 64a21240.

The store is killed under four working nodes, and `fsck --repair --fence-crashed --yes` is run on its machine. It says "fence the 4 nodes that crashed" and "Repaired".
When the store is back, every node has been fenced: syncs and writes give `EIO`, and the holders of locks are killed. Nothing that was confirmed was lost.
P347 says that a repair changes nothing if a node is alive. With the store running, it does refuse.

## The cause

The repair starts a store of its own, on a port that no node knows. It [looks for life](repair-condemns-live-volume.md) only in the ledger, where no node can then renew its lease. It does not ask the masters, which are bridging those leases.

## The fix

A repair that has started its own store also asks the masters, before it plans and again before it writes. It refuses if one of them hears a live member that has a slot.
A node that no master hears has no lease then, and so counts as crashed, like a paused one.

The other tools need no change. With nodes on the disk, `format` refuses and `upgrade --fence-crashed` leaves a volume of today's format alone. `snapshot adopt` refuses its own cluster's volume.

## The cost

Up to 8 s more for such a repair, if etcd or a master is silent.

## The test

[`repair-without-store-fences-live-nodes`](../../tests/bugs/stuck/repair-without-store-fences-live-nodes.py) runs the repair, `upgrade` and `adopt`, and sees that each node still has its key.
