# A copy of the disk from the middle of a clean stop was believed

## How it showed

It was found by reading. Over 32 nodes unmount together, and the disk is copied after the eldest has left, while the others still write back. A farm that was later started on that copy accepted it, without their last changes.

## The cause

etcd knows the disk's age by the highest serial in the ledger. In a farm of over 32, [the members copy the elder's serial](when-etcd-forgets.md#one-reading-for-a-crowd) and do not raise it. So nothing dated what they wrote after the elder had left.

## The fix

After its last flush, a member that leaves reads the whole ledger and writes a higher serial than any there. The masters record that in the same change of the view as its leave.
It still takes the elder's word for the marks, so it needs no more from the masters than before.

## The test

`a_copy_of_the_disk_from_the_middle_of_a_crowds_leaving_is_refused` in `crates/cluster/tests/processes/leaving.rs`.

## The cost

By reading: in a farm of 33 to 256, each leave reads a sector for every slot, which is 512 KiB on a large volume, or 48 MiB for 96 nodes. A node that joins meanwhile may wait for the elder's next record, for 0.5 s at most.

## What is left

A member that sees over 256 others leaves as before, since the readings would grow with the square of the nodes. That case and a crash are [an open bug](recent-copy-of-disk-believed.md).
