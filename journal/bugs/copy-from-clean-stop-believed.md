+++
status = "fixed"
+++

# A copy of the disk from the middle of a clean stop was believed

## How it showed

It was found by reading. Over 32 nodes unmount together, and the disk is copied after the eldest has left, while the others still write back. A farm that was later started on that copy accepted it, without their last changes.

## The cause

etcd knows the disk's age by the highest serial in the ledger. In a farm of over 32, [the members copy the elder's serial](../when-etcd-forgets.md#one-reading-for-a-crowd) and do not raise it. So nothing dated what they wrote after the elder had left.

## The fix

After its last flush, a member that leaves reads the whole ledger and writes a higher serial than any there. The masters record that in the same change of the view as its leave.
It still takes the elder's word for the marks, so it needs no more from the masters than before.

## The test

`a_copy_of_the_disk_from_the_middle_of_a_crowds_leaving_is_refused` in `crates/cluster/tests/processes/leaving.rs`.

## The cost

By reading: in a farm of 33 to 256, each leave reads a sector for every slot, which is 512 KiB on a large volume, or 48 MiB for 96 nodes, and eight times that on a device with sectors of 4 KiB. A node that joins meanwhile may wait for the elder's next record, for 0.5 s at most.
Measured in the simulator, with 128 slots: the unmount of 96 nodes moves 7.6 MB in place of 1.7, and takes 0.15 s in place of 0.10. That of 300 is unchanged.

## Attempts to break it

In 300 seeds of a trial in the simulator, half to all of 34, 48 or 96 nodes left within a second and joined again, four times each, on a volume of 1,024 slots.
Three of the four times had a fault, such as a power cut, a view store that went back, or a stalled disk. The right disk was never refused, and no synced file was lost. With no fault, nobody was fenced, and all had left within 0.3 s of the time allowed for asking them.

Of 40 real nodes, 38 were stopped at once: with no fault, and as the elder, a master or the store was killed. They had ended after 0.2 s, or 1.5 s with the store's restart, and all mounted again with every file.

The fix had made the simulator's test of scale four times slacker. [That is mended](../changes-to-tests.md#dated-leaves-and-starved-callers-a-second-reading).

## What is left

A member that sees over 256 others leaves as before, since the readings would grow with the square of the nodes. [Another check covers most of that case, and none covers a crash](recent-copy-of-disk-believed.md).
