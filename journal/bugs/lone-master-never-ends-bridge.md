+++
status = "open"
class = "hangs"
issue = "**After a crash of everything, a node never mounts if the only masters that are back were already down before it.** Start one of the other masters."
scripts = ["lone-master-never-ends-bridge"]
+++

# A node gives up its start before it has waited out a bridge

## How it shows

[An independent attack](../attacking-notes-and-splices.md) met it by chance. The disk is the right one.

1. Start one node and three masters. Kill `master-0`, and 6 s later everything else.
2. Start etcd, the store, `master-0` and the node.

The node joins, and `status` shows a fencing at the step "lease". After 25 s it logs "cannot start the file system: timed out waiting for a lock", joins again, and begins that fencing anew.
It had not mounted after 130 s, and did so 2 s after `master-1` was started. Release 0.6.0 does the same (one run each).
Right: it mounts after 30 s, since one master is enough. If `master-0` lives until the crash, the node mounts in 7 s. Several nodes were not tried.

## The cause

By reading. None of the masters that may have [bridged the dead node's lease](../a-lease-that-masters-bridge.md) answers, so the fencer must wait out the whole bridge of 30 s (`outwait_bridge`).
But the fencer is a node that is starting, and its start has a call's 25 s (`mount::node`). Each new incarnation counts the 30 s from the beginning.

## What is left to try

Keeping the incarnation while its own fencing duty is what it waits for. Nothing has been tried.
