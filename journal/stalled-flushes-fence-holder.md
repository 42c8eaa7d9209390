# A node is fenced

**This bug is open.**

## How it shows

A node is fenced if the disk renews leases but completes no flush for ten minutes, while another node wants its lock. Stop the nodes' work until the disk is mended.

## The cause

A disk that answers some requests excuses a late demote for ten minutes at most. This is by reading.

The background is in [A store outage of ten minutes fenced a node](long-outage-fences-holder.md).

## What was tried

That clock now stops while the disk answers nobody, which does not cover this case.

## The test

None has been written yet. On real mounts it takes ten minutes, so it needs a script of the simulator.
