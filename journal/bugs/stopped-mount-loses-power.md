+++
status = "fixed"
+++

# A machine is switched off if its mount is stopped while it waits to begin

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

One node dies as the master restarts, and its fence agent takes 20 s. Meanwhile a healthy machine begins to mount, waits for the shards' rebuild, and is stopped, as by Ctrl-C or the
timeout of `mount`. The agent then switches that machine off too, though it had mounted nothing, and could reach the store, etcd and every master.
Right: it leaves, and keeps its power. No node is fenced for another's failure (P73).

## The cause

`Incarnation::begin` (crates/mount/src/node.rs) calls `Member::abandon` if it is stopped during `Filesystem::start`. That gives up, and no successor brings proof.

## The fix

A member that is stopped before it has served anything tells the masters so, and the view records that as its proof. Where only the agent can stop writes, the machine still loses its power.

Still open: [where only an agent fences the disk, a mount that is stopped as it begins costs the power](stopped-mount-loses-power-on-device.md).

## The test

[`stopped-mount-loses-power`](../../tests/bugs/stuck/stopped-mount-loses-power.py) shows it on release 0.5.0.
