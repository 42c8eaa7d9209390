+++
status = "fixed"
+++

# A repair fenced running nodes while the block store was down

## How it shows

An independent tester of the operator's tools found it. With the store down, `fsck --repair --fence-crashed` on its machine called four working nodes crashed, and fenced them. They lost what they had not synced.
Right: if a node is alive, a repair says that the volume is in use, and changes nothing (P347).

## The cause

The command starts a store of its own, and looked for life only in the ledger, where no node can then renew its lease.

## The fix

It then asks the masters too, and refuses if any of them hears a node. So does `upgrade --fence-crashed`. That takes up to 4 s more if they are silent.
A node that reaches no master and no disk cannot be told from a crashed one, as a paused one never could.
`snapshot adopt` [needed another cure](adopt-takes-live-volume.md).

## The cost

Only that wait for silent masters.

## The test

[`repair-without-store-fences-live-nodes`](../../tests/bugs/stuck/repair-without-store-fences-live-nodes.py).
