+++
status = "fixed"
+++

# Without `fusectl`, a flood of reads ahead got a node fenced

## How it showed

A seccomp filter denied the daemon `fusectl`. A user who flooded the mount with reads ahead, and shared the daemon's core, then got the node fenced.

## The cause

The kernel's queue [can be kept short](../a-short-queue-in-the-kernel.md) only through `fusectl`. Without it, a recall's writeback queued behind the flood.

## The fix

The node refuses to start, before it joins, and says why (`mount.rs`).

## The test

`flood-without-fusectl` in `tests/bugs/users`.

## The cost

A node that may not mount `fusectl`, as in a user namespace, does not run.
