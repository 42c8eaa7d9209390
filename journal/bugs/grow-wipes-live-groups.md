+++
status = "fixed"
+++

# `grow` wiped live groups if both superblocks had gone back

## How it showed

An independent tester of [the fix for a regrown volume](regrown-volume-revives-groups.md) found it, and that fix had caused it.
The disk's first 64 KiB went back to before a growth. `grow` then reported success, and had zeroed the inodes of 60 of 80 synced files.

## The cause

Only the superblock's copy guarded live groups from the wiping, and it lies in the same 64 KiB.

## The fix

A group that a sound sector of the group map lists is never wiped. After a real restore, the map has gone back too.

## The test

[`grow-wipes-live-groups`](../../tests/bugs/lost/grow-wipes-live-groups.py) failed without the fix.

## The cost

One more read for each group that bears the volume's id. By reading, groups are still wiped if the map has gone back with both superblocks, or is damaged as well, since that looks like a restore.
