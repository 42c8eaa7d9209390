+++
status = "fixed"
+++

# `grow` blanked the map that guards live groups, so a second `grow` wiped them

## How it showed

An independent tester of [the fix that spares listed groups](grow-wipes-live-groups.md) found it. Both superblocks went back to before a large growth.
A `grow` was then killed just before it wrote the superblock, and the next one wiped 60 of 80 synced files. Without the kill the files stayed, but `fsck` found damage.

## The cause

`grow` wrote every new sector of the group map empty, even one that it had just believed.

## The fix

It writes only those that are not there yet. After a real restore none is.

## The test

[`cut-growth-wipes-live-groups`](../../tests/bugs/lost/cut-growth-wipes-live-groups.py) failed without the fix. With it the map does not change, so the script's kill never comes.

## The cost

One more read for each 3,584 new groups.
