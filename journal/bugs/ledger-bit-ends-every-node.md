+++
status = "fixed"
+++

# One bad bit in the ledger ended every daemon, or fenced every node

## How it showed

With a bit flipped in the ledger's newest record, every daemon ended with `refusing an old or empty disk`. Nothing could mount again, and `fsck` called the volume
clean. With a bit flipped in the record of an unused slot, the next node to get that slot began a new era, which fenced every healthy node.

## The cause

A damaged record was read as evidence. Its serial counted as 0, so the disk seemed to be behind the view. And its slot counted as taken, so the view seemed to have
forgotten a member.

## The fix

Each record is also written to a table of copies, which is read only when the ledger seems to be behind. A damaged record in a slot that the view has given out as
clean is logged and written anew.

Simply letting any damaged record excuse a low serial was the other option. But a zeroed record does not look damaged, and one bad sector in a slot that is never
used would have let every old disk pass for good.

## The test

`a_bad_newest_record_neither_makes_the_disk_look_old_nor_fences_anyone` and `a_bad_record_does_not_excuse_an_old_disk` in `crates/cluster/tests/processes/damage.rs`;
`ledger-bit-ends-every-node.py` and `free-ledger-bit-fences-farm.py` in `tests/bugs/lost`.

## The cost

Each write of a record is two forced writes, side by side. The copies take space that the cluster's area had spare.

## What is left

With sectors of 4 KiB there are 224 places for copies. Slots beyond those share them, so [a late writer can replace the newest copy with an older one](shared-ledger-copy-goes-back.md).

## Attempts to break it

The first Rust test fails if the copies are not read. By reading, a torn copy fails its checksum and is ignored, and a copy that landed without its record is only as far ahead as a record that did.
