+++
status = "fixed"
+++

# A node that kept pausing was never fenced

A node that only followed a log stood still for 3 s at a time, and ran for 0.3 s. Other nodes' appends waited for 24 s of 26, in both runs. Each pulse set a member's silence back to zero.

Such a node now [loses its hosting, and is fenced for what it costs others](../what-a-node-costs-others.md).

The tests are [`stuttering-node-is-kept`](../../tests/bugs/stuck/stuttering-node-is-kept.py), and the simulator's `laggards.rs`.
