+++
status = "open"
class = "hangs"
issue = "**One bad sector can make nodes refuse the right disk as old** if it has sectors of 4 KiB and over 224 slots are in use. Stop everything, empty etcd and run `fsck`."
stories = ["ledger::tests::a_late_writer_does_not_replace_the_newest_copy_on_a_disk_with_large_sectors"]
+++

# One bad sector can make the right disk look old, past 224 slots

## How it shows

On a disk with sectors of 4 KiB, nodes end with `refusing an old or empty disk`, though it is the right one. It takes over 224 slots in use, two members whose slots are 224 apart writing their records at once,
and damage to the newer record before the next is written, which is within 5 s while any node is in. Nothing is lost. Stop every node and master, empty etcd and run `fsck`, as the message says.

## The cause

[The table of copies](ledger-bit-ends-every-node.md) has 224 such sectors, so those two slots share one, and the later write may have the lower serial.

## What was tried

**A build that placed each copy by its serial, and not by its slot, was dropped.** The test's case then passed: slot 224 writes serial 6, and slot 0 writes 5. But when slot 1 wrote 229 and slot 0 then wrote 5, the disk looked old again.
So it made the bug rarer in large farms, and brought it to small ones, which cannot meet it now.

A disk has no compare-and-swap, so each slot needs a copy of its own. The cluster's area has 4,080 such sectors, which is too few for four tables of the usual 1,024 slots.
Refusing to use more than 224 slots would stop those farms for certain, to spare them a rare stop that loses nothing. A larger area is left to try, and needs a new disk format.

## The test

`a_late_writer_does_not_replace_the_newest_copy_on_a_disk_with_large_sectors` in `crates/cluster/src/ledger.rs` is expected to fail.
