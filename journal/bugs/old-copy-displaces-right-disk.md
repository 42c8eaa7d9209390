+++
status = "open"
class = "lost-data"
issue = "**A slightly old copy of the store can be believed, and the right disk then refused**, if the only witness is slow to reach it."
scripts = ["old-copy-displaces-right-disk"]
+++

# A slightly old copy of the store can be believed, and the right disk then refused

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

The store is started on a copy that lacks only its last moment, as a lagging replica would. The node that has just synced a change needs 8 s to reach it.
The other node believes the copy, fences the first there, and reads the old bytes. When the first node has exposed the copy, and the store is put back on
the right folder as its message says, every node refuses the right disk as old.
Right: the copy is refused, since a surviving process saw the later state (P83, P3), and the right disk is accepted.

## The cause

By reading: only a client's own witness is checked (`Export::attach`, crates/store/src/export.rs). The fencing then raises the copy's serial, and so the view's, past the
right disk's. `refuse_old_disk` (crates/cluster/src/member/join.rs) compares only the numbers.

## What was tried

Nothing yet.

## The test

[`old-copy-displaces-right-disk`](../../tests/bugs/lost/old-copy-displaces-right-disk.py) is expected to fail.
