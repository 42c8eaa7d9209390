+++
status = "open"
class = "hangs"
issue = "**A node that is cut off from one OSD keeps its locks, and is not fenced**. Run `glockworks fence`."
scripts = ["ceph-node-cut-from-one-osd"]
+++

# A node that is cut off from one OSD keeps its locks, and is not fenced

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

One node loses its link to one OSD, which everybody else reaches. That OSD does not serve the ledger, as nearly all OSDs of a real Ceph do not. The node has written to a file, and can never write it back.
Another node's reads of the file give EIO, one after the other. After 75 s nobody has been fenced, and `status` says "All is well".
Right: a node whose requests alone go unanswered is fenced (P146), and the others see no error and wait at most 10 s (P17, P79). An excuse lasts a minute (P75).

## The cause

By reading: the path to the disk is judged only by renewals (crates/cluster/src/pace.rs), which touch three objects, and by test flushes (`Life::test_flush`), which `CephDisk::flush` answers at once, without Ceph.
Meanwhile `explain_delays` (member/locks.rs) excuses the node with `Blocked::Disk`. With CONTROL=1 it loses its link to all three OSDs, and is fenced in time.

## What was tried

Nothing yet.

## The test

[`ceph-node-cut-from-one-osd`](../../tests/bugs/stuck/ceph-node-cut-from-one-osd.py) is expected to fail.
