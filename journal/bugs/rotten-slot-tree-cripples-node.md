+++
status = "fixed"
+++

# A rotten block in a slot's tree cripples each node that takes the slot

## How it shows

A node deletes 100 files that another has open, and unmounts. One sector of its slot's tree rots. The node mounts again, and every `unlink`, `truncate` and `statfs` gives `EIO`, for files that are sound.
Another remount takes the same slot, and then making a file fails too. `status` says "All is well" throughout. A repair, for which the whole farm must unmount, mends it with no loss.

It showed in 4 runs of 4, and in none of 3 without the rot. It also showed twice in a slot that a crash had left.

It was found by an independent tester of the operator's tools.

## The promise

P54: a damaged block gives `EIO` for its object. P116: a new node can mount at any time.

## The cause

A node [passes over a slot whose inode is damaged](bad-free-slot-blocks-mounts.md), but reads nothing below that inode first. Each deletion and truncate then adds an item to the tree, and fails with the block.
The reaper only logs the damage (`take_turn` in `crates/fs/src/calls/reaper/mod.rs`).

## The fix

A node walks its slot's whole tree before it takes the slot, with `fsck`'s own walker, and passes over a damaged one. That costs a mount one read for each block of the tree, which usually has none.

## The test

[`rotten-slot-tree-cripples-node`](../../tests/bugs/wrong/rotten-slot-tree-cripples-node.py).
