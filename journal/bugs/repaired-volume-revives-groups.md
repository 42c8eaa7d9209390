+++
status = "fixed"
+++

# `grow` brought back groups that a repair had given up after both superblocks had gone back

## How it showed

Both superblocks had gone back to before a growth, and a repair had given the later groups up, with their files. The next `grow` then left the volume damaged.

An independent tester of [the fix that spares listed groups](grow-wipes-live-groups.md) found it, in three of three runs. It is a case of [the older bug](regrown-volume-revives-groups.md) that this fix let in again. No new file was seen to be harmed.

## The cause

The repair made only the small volume's sectors of the group map anew. The later sectors still listed the groups that it gave up, so `grow` did not wipe them, and nodes adopted them.

## What was tried

Wiping such groups regardless of the map cures this, but destroyed live files, which is worse. The repair could zero the map's later sectors. That was the plan, and it was the wrong one: it would still have dropped sound files.

## The fix

A group is listed in the map only once the superblock counts it, and the map lies inside any image of the volume. So a listed group past the end proves that the superblocks have gone back.
The repair then takes the volume to fill its disk, as `grow` does, and lists that as a mend. In the first trial `fsck` was clean, with all 84 files.

## The test

[`repaired-volume-revives-groups`](../../tests/bugs/wrong/repaired-volume-revives-groups.py), which now also reads every file back. In `crates/format/tests/format/growing.rs`,
`a_repair_takes_back_the_groups_that_the_map_lists_wherever_it_is_cut_short`.

## The cost

A repair reads the map's sectors as far as the disk reaches. The old size is not known, so a volume that did not fill its disk does afterwards.
