+++
status = "open"
class = "lost-data"
issue = "**`fsync` gives 0 though another node's crash has lost a change to that file**."
scripts = ["sync-hides-other-nodes-loss"]
+++

# `fsync` gives 0 though another node's crash has lost a change to that file

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

A collector on node 1 has a file open. A worker on node 0 writes to it, closes it and ends well. Node 0's daemon crashes. The collector's `fsync` gives 0, and the write is gone.
In the control the `fsync` comes before the crash, and keeps the write.
Right (P48, "its next fsync fails, whoever opens it"; P19): the write is there, or the `fsync` fails.

## The cause

By reading: losses are known only in the /run of the node that had them (crates/mount/src/durability/at_risk.rs). Recovery marks no inode.

## What was tried

Nothing yet.

## The test

[`sync-hides-other-nodes-loss`](../../tests/bugs/lost/sync-hides-other-nodes-loss.py) is expected to fail.
