+++
status = "fixed"
+++

# A repair told the operator to format a sound volume on which a node was at work

## How it showed

An independent tester of the operator's tools found it. `fsck --repair --yes --fence-crashed` was run while a node that had been overlooked was still writing.
It said "this damage is beyond repair; copy off what can be read, and format the disk", or listed losses, or panicked. The volume was sound, and nothing was written.

## The cause

The repair read the volume first, and looked for live nodes only when it was about to carry out a plan. What changed between two of its reads looked like damage.
It also counted on an inode that it read a second time being as it had been.

## The fix

If any node has the volume, the [command](../../crates/cli/src/repair.rs) first watches the leases for as long as one lasts, and says "the volume is in use" if one is renewed.

A node may also mount, or wake, during the plan. So a plan that fails or finds anything to mend reads the cluster area again, and gives the same error if that has changed.
An inode that has been freed, or has other blocks, when it is read again gives that error too, and no panic.

## The test

`tests/bugs/wrong/repair-condemns-live-volume.py`, and `what_a_node_changes_during_the_plan_is_not_taken_for_damage` in `crates/format/tests/format/repairing.rs`.

## The cost

A repair after a crash takes 2 s longer, and any repair reads the cluster area once more. The format and the protocols are unchanged.
