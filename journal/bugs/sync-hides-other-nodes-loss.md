+++
status = "fixed"
+++

# `fsync` gave 0 though another node's crash had lost a change to that file

## How it showed

An independent tester of suspected losses found it, on release 0.5.0. A collector had a file open. A worker on another node appended to it and ended, and its daemon crashed. The collector's `fsync` gave 0, and the append was gone.

## The cause

A loss was known only on the node that had it.

## The fix

The inode has [a record of losses](../a-record-of-losses.md), in which a node enters itself before it answers for an unsynced change. A hot log's host no longer answers its own appends before their commit, since no other node kept those. [A handle that is opened later](later-opener-misses-loss.md) was still not told.

## The cost

A commit before the first unsynced change to a file that another node has open. A healthy node's sync can now fail after a crash elsewhere, [sometimes needlessly](dead-mapper-fails-others-sync.md).

It also left [a lost append whose node died with the log's host](two-deaths-hide-lost-append.md).

## The test

[`sync-hides-other-nodes-loss`](../../tests/bugs/lost/sync-hides-other-nodes-loss.py), and [`sync-hides-dead-storers-loss`](../../tests/bugs/lost/sync-hides-dead-storers-loss.py) for mappings, hot files, a master that dies too, and files that must give no error.

Some older tests changed. The judges of the audit and the simulator let a healthy node's sync fail once, if a fenced node had an unsynced change or a mapped page of that file.
The stories of `tails` expect the host's own append to be durable, and `early-append-dies-with-its-host` ends with the other nodes' appends. In `no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` the far node opens the file during the outage, since the store's fault would otherwise wait for a commit.
