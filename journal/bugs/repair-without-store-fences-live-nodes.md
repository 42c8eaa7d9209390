+++
status = "open"
class = "hangs"
issue = "**While the block store is down, `fsck --repair --fence-crashed` fences nodes that are still running.** They lose what they had not synced. Start the store first, or see that `status` lists no node."
scripts = ["repair-without-store-fences-live-nodes"]
+++

# A repair takes running nodes for crashed ones if the store is down

## How it shows

An independent tester of the operator's tools found it, at 64a21240.

The store is killed under four working nodes, and `fsck --repair --fence-crashed --yes` is run on its machine. It says "fence the 4 nodes that crashed" and "Repaired".
When the store is back, every node has been fenced: syncs and writes give `EIO`, and the holders of locks are killed. Nothing that was confirmed was lost.
P347 says that a repair changes nothing if a node is alive. With the store running, it does refuse.

## The cause

The repair starts a store of its own, on a port that no node knows. It [looks for life](repair-condemns-live-volume.md) only in the ledger, where no node can then renew its lease. It does not ask the masters, which are bridging those leases.

## The test

[`repair-without-store-fences-live-nodes`](../../tests/bugs/stuck/repair-without-store-fences-live-nodes.py).
