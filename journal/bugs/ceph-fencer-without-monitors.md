+++
status = "open"
class = "hangs"
issue = "**A fencing never ends if its node cannot reach Ceph's monitors**."
scripts = ["ceph-fencer-without-monitors"]
+++

# A fencing never ends if its node cannot reach Ceph's monitors

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

One node cannot reach Ceph's monitors, but reaches the OSDs, so it works as usual and `status` is content. Then another node crashes, and the first is chosen to fence it. That fencing never ends,
though two other nodes could do it at once. Their calls on the dead node's files give EIO for as long as the cut lasts.
Right: if a fencer cannot finish, another starts again (P69), and one stuck lock cannot freeze the farm (P12).

## The cause

By reading: `Keys::blocklist` (crates/ceph/src/keys.rs) waits for the monitors without a limit, nothing in a node's pulse shows that, and `assign_recoveries` (crates/cluster/src/master/judge.rs)
leaves a recovery with its survivor until that one is dead. With CONTROL=1 the node that is cut off is one that is not chosen.

## What was tried

Nothing yet.

## The test

[`ceph-fencer-without-monitors`](../../tests/bugs/stuck/ceph-fencer-without-monitors.py) is expected to fail.
