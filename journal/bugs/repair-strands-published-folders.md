+++
status = "open"
class = "false-errors"
issue = "**What a repair finds of a published folder cannot be moved out of `lost+found`**. Rename that, and use `hand-over`."
scripts = ["repair-strands-published-folders"]
+++

# What a repair finds of a published folder cannot be moved out of `lost+found`

## How it shows

A model, as a tester of 0.7.0, found it.

The inode of a folder inside a published one rots. `fsck --repair` puts its subfolder in /lost+found, which is the farm's, and the subfolder stays the gateway's.
Neither side can move it back, or anywhere else, or remove it: each call gives `EROFS`. `hand-over` refuses the name `lost+found`, so the operator must rename that, and stop the farm once more.

Right: one side can put what was found back in its place (P394, and the steps for a repair in docs/upkeep.md).

It takes damage to one sector, and a repair.

## The cause

The repair (crates/format/src/fsck) knows nothing of sides. `keep_published_folders` in crates/mount/src/names/top_folders.rs and `crosses_sides` then each refuse one side.

## What was tried

Nothing yet.

## The test

[`repair-strands-published-folders`](../../tests/bugs/answers/repair-strands-published-folders.py) is expected to fail.
