+++
status = "fixed"
+++

# `snapshot adopt` took a volume from nodes that were waiting for their store

## How it showed

It was found by following a tester's lead from [a repair with the same fault](repair-without-store-fences-live-nodes.md). While a cluster's block store was down, a new cluster was given that store's folder by mistake.
`snapshot adopt` fenced the waiting nodes and took the volume. That breaks P232.

## The cause

It took the keys in any store's folder for those of a copy.

## The fix

The folder's `provenance` already tells the original from a copy. `adopt` refuses an original in which nodes have keys, and says to remove that file if they are gone for good.

It cannot ask the masters, as a repair does, since the new cluster has no certificate for them.

## The cost

Adopting the folder of a cluster that crashed takes that one step more. So does a copy that keeps its inodes, such as a btrfs snapshot that is moved into place. The manual's restore, from a `tar`, is unchanged.

## The test

[`adopt-takes-live-volume`](../../tests/bugs/stuck/adopt-takes-live-volume.py).
