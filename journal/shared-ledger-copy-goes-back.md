# One bad sector can make the right disk look old, past 224 slots

**This bug is open.**

## How it shows

On a disk with sectors of 4 KiB, nodes end with `refusing an old or empty disk`, though it is the right one. It takes over 224 slots in use, two members whose slots are 224 apart writing their records at once,
and damage to the newer record before the next is written, which is within 5 s while any node is in. Nothing is lost. Stop every node and master, empty etcd and run `fsck`, as the message says.

## The cause

[The table of copies](ledger-bit-ends-every-node.md) has 224 such sectors, so those two slots share one, and the later write may have the lower serial.

## What was tried

No cure has been built. A disk has no compare-and-swap, so each slot needs a copy of its own, and the cluster's area has no room for that. That is left to try, with a new layout of the area.

## The test

`a_late_writer_does_not_replace_the_newest_copy_on_a_disk_with_large_sectors` in `crates/cluster/src/ledger.rs` is expected to fail.
