+++
status = "fixed"
+++

# A device went back under running nodes, and nobody noticed

## How it showed

A shared device was away for 2.5 s and came back a second behind, as when an array fails over to a replica. Nodes read old data in place of fsynced data, and went on writing.

## The cause

Only the eldest node looked for an old device, and by the ledger's serial, which advances every 5 s. The block store's client remembers what it has seen, but a device has no such protocol.

## The fix

Before each renewal of its lease, and before each join, a process on a device reads back its last renewal (`cluster::member::hindsight`). Renewals now carry their member and a checksum.
An older one of its own is proof, and the process ends. A damaged sector, or another member's renewal, is no proof, so then the ledger decides.

Ending the incarnation would not have been enough, nor even the process: the next would join, and read the old data. So the finder also writes one sector of the cluster's area, which marks the
disk as an old copy for this era. Every renewal and every join reads that. A join now makes all its checks before it registers a key.

## The test

`tests/bugs/lost/san-reverts-under-nodes.py`, and `a_device_that_loses_a_renewal_is_refused_by_all_until_the_view_store_is_emptied` in `crates/cluster/tests/processes/the_past.rs`.

## The cost

On a device, a renewal takes two round trips in place of one, and two more reads of a sector. By reading, a node therefore begins to pause when each request takes half a second, where it
used to at one second. The block store is as before.

## What is left

Reads that were waiting were still answered by the old copy, until [the check came to follow each read](device-goes-back-unnoticed.md).
A replica is not noticed if it has every node's last renewal, and lacks only later writes.

## Attempts to break it

The Rust test fails without the reading back. By reading, a healthy device is not condemned. A handle keeps overlapping requests in order, even those whose caller has given up. A renewal is remembered only once it
has succeeded, and one in doubt can only be ahead of that. Another member's renewal is judged by the ledger, whose highest serial never falls. No real array was tried.
