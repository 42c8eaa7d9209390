+++
status = "fixed"
+++

# A node that was killed whole could not be started again

## How it showed

A node's daemon, supervisor and undertaker were killed together. A program on its mount could not be killed, and each new node ended with "a node is already mounted there".

## The cause

A killed thread that waits for a page [keeps the connection open](../the-supervisor.md). A mount that neither answers nor fails looks like a live one whose node is waiting.

## The fix

`abort_if_abandoned` (`supervisor/src/forcing.rs`) aborts a connection that a killed process still holds, and no living one. So it never cuts a purge short.
A new node calls it before it mounts, the parent of a node from fstab when that node cannot finish dying, and the systemd unit after each stop.

## The test

`abandoned-mount-blocks-restart` in `tests/bugs/stuck`. The stuck thread is the supervisor's there, so it is the new node that frees it. No test runs systemd.

## The cost

By reading: a node that finds a mount at its mount point looks at the machine's processes once.

## What is left

[With nothing to restart the node](killed-node-leaves-unkillable-programs.md), the programs stay stuck. Mappings [keep old data](killed-node-stale-mapping.md) either way.

## Attempts to break it

It was only read. A paused keeper counts as living, and so does one that cannot be looked at, so neither has its purge cut short.
