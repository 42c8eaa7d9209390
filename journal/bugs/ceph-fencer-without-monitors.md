+++
status = "fixed"
+++

# A fencing never ends if its node cannot reach Ceph's monitors

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

One node cannot reach Ceph's monitors, but reaches the OSDs, so it works as usual and `status` is content. Then another node crashes, and the first is chosen to fence it. That fencing never ends,
though two other nodes could do it at once. Their calls on the dead node's files give EIO for as long as the cut lasts.
Right: if a fencer cannot finish, another starts again (P69), and one stuck lock cannot freeze the farm (P12).

## The cause

`Keys::blocklist` (crates/ceph/src/keys.rs) waits for the monitors without a limit, nothing in a node's pulse shows that, and `assign_recoveries` (crates/cluster/src/master/judge.rs)
leaves a recovery with its survivor until that one is dead. With CONTROL=1 the node that is cut off is one that is not chosen.

## The fix

[A duty is held in turns](../duties-in-turns.md). A node whose preempt has had no answer for 4 s, while its lease is being renewed, hands the fencing back.

## The test

[`ceph-fencer-without-monitors`](../../tests/bugs/stuck/ceph-fencer-without-monitors.py) shows it on release 0.5.0.
