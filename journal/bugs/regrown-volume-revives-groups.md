+++
status = "fixed"
+++

# Growing a restored volume brought back the groups that it had abandoned

## How it showed

A disk was backed up as an image, the volume was grown and used, and the image was copied back over the larger disk. `fsck` was clean. After another `grow` and some writes it said "damaged, 11 problems".
Space was lost that `df` counted as free, and a repair put the abandoned files in `/lost+found`. No live file was seen to be harmed.

An independent tester of the operator's tools found it.

## The cause

Growing trusted that nothing past the volume's end had its id. The abandoned headers, witnesses and inodes had it, and nodes never initialise a group that has a header or a witness.

## The fix

`grow` reads the header and the witness of each new group. If either is this volume's, or cannot be read, it zeroes the group's inodes and witnesses, flushes, zeroes the header and flushes again.
Only then does it write the map and the superblock, so a growth that is cut short finds the group again. Old tree nodes can stay, like those in any freed block.

Wiping must not turn a small fault into a loss. If the superblock alone has gone back to a smaller size, the groups past that hold live files. So no group is wiped that the superblock's copy counts, [or that the map lists](grow-wipes-live-groups.md).

## The cost

Two small reads for each new group, 64 groups at a time: about 23,000 reads for each TiB of a large volume, by arithmetic. A tester grew 1 TiB to 60 in 18.9 s, against 0.2 s before, once each with a debug build on busy cores.
So `grow` holds its lock for longer, and of two that run at once, one may fail and have to be run again. The format is the same.

## The test

[`regrown-volume-revives-groups`](../../tests/bugs/wrong/regrown-volume-revives-groups.py) failed without the fix.
`crates/format/tests/format/growing.rs` has `groups_that_a_restore_abandoned_are_wiped_wherever_the_next_growth_is_cut_short` and `groups_are_kept_if_only_the_superblock_has_gone_back`.
One older test there [was adapted](../changes-to-tests.md#a-growth-now-reads-before-it-writes).
