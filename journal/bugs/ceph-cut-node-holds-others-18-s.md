+++
status = "fixed"
+++

# A node that loses Ceph holds the others up for 18 s

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

A node loses its link to all of Ceph's OSDs, with a change that it has not written back. Another node that reads the file waits for over 18 s.
Right: a node that is cut off from the disk is fenced after 6 s (P72), and the others wait at most 10 s (P17). The documents allow 18 s only on a SAN, for multipath, which Ceph does not have.

## The cause

By reading: `Config::timing` (crates/cli/src/config.rs) gives the SAN's default `disk_silence` to every disk that is not the block store. With CONTROL=1 the documented default, 6, is written in the configuration.

## The fix

Only a `[device]` gets the longer default. A frozen OSD fences nobody, since all leases lie in one object and stall together, and [no lease waits behind data](ceph-held-writes-fence-node.md) any more.
The cost is that a node which alone loses Ceph for 6 to 18 s is now fenced, as the documents always said.

## The test

[`ceph-cut-node-holds-others-18-s`](../../tests/bugs/stuck/ceph-cut-node-holds-others-18-s.py).
