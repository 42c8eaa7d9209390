+++
status = "fixed"
+++

# A `remove` on a gateway ended the farm's removals for good

## How it showed

A model, as a tester of 0.7.0, found it. Root gave a tree in a published folder to `glockworks remove`, on the gateway's mount, as the volume's first removal.
From then on every `remove` on the farm failed with "Read-only file system". Neither side could delete or rename `.removals`, and `hand-over` refused a name that begins with a dot.

## The cause

`remove` makes `.removals` at the top, and the gateway's node took any `mkdir` there by root for the publishing of a folder.

## The fix

[A gateway makes only the folders that it publishes](nfs-writes-folder-that-is-not-published.md), and `hand-over .removals --to-farm` mends a volume that has met this. So `remove` [always fails on a gateway](remove-is-refused-on-gateway.md).

## The cost

Nothing in a task.

## The test

[`removal-on-gateway-ends-removals-for-good`](../../tests/bugs/answers/removal-on-gateway-ends-removals-for-good.py).
