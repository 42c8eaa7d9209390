+++
status = "fixed"
+++

# A large repair of a full volume is refused, or is unsafe to interrupt

## How it shows

A large repair of a full volume is refused, or is unsafe under `--risk-interruption`.

An independent reader of the journal and the documents found that it had no entry. It is told in [`repair-outgrows-reserve`](repair-outgrows-reserve.md).
It takes several faults. The promises: P118.

## The cause

On a volume with no free block, new trees go over old ones by way of the journals, and all of them had to fit there at once.

## The fix

They go in passes, each of which fits. A tree takes only blocks that it or an earlier one has released, so no pass touches the old tree of a later one.
Trees are now built in the order in which their inodes must be written: rescued ones, the root, and the rest. So a repair that stops between two passes leaves what one with free blocks could.

It costs nothing if one pass is enough. A [redo file](huge-tree-repair-is-unsafe.md) has since replaced the passes.

## The tests

`a_repair_with_no_free_block_can_be_cut_short_if_its_trees_need_several_passes`, in `crates/format/tests/format/repairing.rs`, cuts the power at every request. An independent reader turned the division into passes off, and it then failed: the plan could not be interrupted.
[`repair-unsafe-to-interrupt`](../../tests/bugs/wrong/repair-unsafe-to-interrupt.py) has the volume that `repair-outgrows-reserve` had, and requires a repair. That script now puts the same bytes in one file, and demands what it did.
