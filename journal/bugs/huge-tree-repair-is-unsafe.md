+++
status = "open"
class = "lost-data"
issue = "**A repair of a full volume is refused, or is unsafe to interrupt, if one damaged tree is larger than the reserve and than half of all the journals.** So is a repair of that size in all, if some block has two owners. Copy the disk first."
stories = ["a_repair_with_no_free_block_can_be_cut_short_however_large_one_tree_is"]
+++

# A repair of one very large tree on a full volume is refused, or is unsafe to interrupt

## How it shows

It is what [repairing in passes](repair-unsafe-to-interrupt.md) has left, and was found while that was written. The repair is refused without `--risk-interruption` (P118).

## The cause

A tree is replaced whole, so a pass has at least one. And a block that had two owners may be overwritten as one's while the other's old tree still needs it, so such a repair is not divided.

## What is left to try

Keep the sound leaves of the old tree where they are, and write only the branches anew.

## The test

It is in `crates/format/tests/format/repairing.rs`, and is expected to fail.
