+++
status = "fixed"
+++

# A fencing never ends if its node missed the rescan of a grown device

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

After a `grow` for which one node's device was not rescanned, another node's crash freezes its locks on every node, for good.

`grow` succeeds, and `status` on a server says "All is well". When some node dies, the masters may give its fencing to the node that was missed. That one cannot replay
("the volume has N bytes but the disk only M"), and tries again for ever, though a healthy node could do it. Calls on healthy nodes give EIO after 25 s.
For that step and log line the runbook says that the journal is damaged, and has the operator unmount everywhere and repair.
Right: `grow` refuses until every member sees the new size, or `status` names the node, and a fencing that one node cannot do goes to another (P12, P17, P115, P122).

## The cause

`grow_volume` (crates/cli/src/grow.rs) asks no member for its disk's size. `endure` (crates/cluster/src/member/duties.rs) never gives a recovery up, and
`assign_recoveries` (crates/cluster/src/master/judge.rs) replaces only a recoverer that is dead.
With CONTROL=1 every node is rescanned.

## The fix

[A duty is held in turns](../duties-in-turns.md). A node whose replay keeps failing hands the fencing back after 4 s, once its last write has landed. `status` names that node and its error.

## The test

[`unscanned-node-blocks-fencing`](../../tests/bugs/stuck/unscanned-node-blocks-fencing.py) shows it on release 0.5.0. `turns` in the cluster's tests checks the wait for the last write.
