+++
status = "fixed"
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

## The fix

A member whose request has been open for a second reads one byte of the same object, past its own queue (`member::reach`). If that stands still while its renewals go on, it tells the masters the address, and they have the others read there.
It is fenced once two thirds of them have had answers for 2 s, and stays out until it has one too. In the test the reader waited 7.2 s. `status` shows any request that is 6 s old. The messages need level 15.

| Option | Verdict |
|---|---|
| Let the test flush wait for the handle's open requests | Not built. The others flush elsewhere, so a frozen OSD or a full pool would fence every writer |
| Have every member probe every placement group | Not built. That is 200,000 reads a second for 96 nodes and 1,024 groups |
| **Compare reads of the same object** | Chosen. A full pool holds no read, and a frozen OSD holds everybody's |

While some place is silent, it costs each member up to four short reads for each master's echo. A node that is cut off from one OSD now loses what it had not synced.

## The test

[`ceph-node-cut-from-one-osd`](../../tests/bugs/stuck/ceph-node-cut-from-one-osd.py). A unit test in `cluster::master::tests` has the cases in which nobody may be fenced.
