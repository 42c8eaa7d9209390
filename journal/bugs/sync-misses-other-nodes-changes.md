+++
status = "fixed"
+++

# `fsync` did not cover what another node had changed

## How it showed

One node had a directory open, and another renamed a file in it. The first node's `fsync` returned 0, the second crashed, and the rename was undone.
So it went for a create, an unlink, `utimes` and a `write`. An independent tester of client programs found it.

## The cause

A sync committed only its own node's journal, and took no lock. The kernel asks for nothing before an `fsync`, so through a handle that was already open
nothing took the lock from the other node, which kept its uncommitted change.

## The fix

A node that has the inode's lock in no mode takes it shared first, and the other node commits as it gives way (`fs/src/durability.rs`).
A node that has the lock in any mode knows that no other has uncommitted changes, if its lease still holds. It asks nobody, even if the lock has been called back,
and so still syncs while the masters are away. A write with `O_DSYNC` answers only for itself, and takes no lock again.

## The test

`sync-misses-other-nodes-changes` in `tests/bugs/lost`. The simulator's `queues` and `outages` sync without a master.

## The cost

An `fsync` of something whose lock is elsewhere costs a handoff, as a `stat` does. Like a `stat`, it waits for a dead holder's recovery, and gives `EIO`
after 25 s without a master, even if this node's own changes were committed when the lock left. No format or protocol has changed.

## What it does not cover

Another node's stores to a mapping of a hot file are still for that node's `msync`, since taking them would end the file's hosting at each sync. That has [since been fixed](fsync-misses-store-after-one-open.md).
A change that another node has lost already is reported only on that node. `syncfs` covers its own node's changes.
