+++
status = "fixed"
about = "the audit's own mistake"
+++

# The audit blamed an `msync` that reported a death late

## How it showed

With the prototypes for the kernel's edge, one of six runs of `audit run any --nodes 3` failed, with seed 11. A healthy node's `msync` gave `EIO` 9 s after another node's fencing. Six runs of 0.6.0 were clean, so the prototypes were suspected.

## The cause

That run's record was not kept, so this is traced from its symptom.

The audit allows [a dead mapper's alarm](dead-mapper-fails-others-sync.md) only in a client's first sync after the recovery. But an `msync` of a job's own tile [leaves the death for a later sync](tile-mapper-misses-loss.md).
The audit's painters sync the canvas's first page, while its cropper keeps changing the canvas between one page and two. With two the call syncs a tile, and succeeds. With one it syncs the whole file, and fails.

A script with those calls gets the same answers from 0.6.0, every time. So the prototypes had no part in it, and the node does what the manual says.

## The fix

A painter counts as told only by a sync that failed. It may still be told only once, and only of a node that had the canvas mapped and was fenced. Every other sync is judged as before.

## The tests

[`tile-sync-uses-up-loss`](../../tests/bugs/lost/tile-sync-uses-up-loss.py), and the audit's `only_a_sync_of_a_tile_may_leave_another_nodes_loss_for_the_next`.
