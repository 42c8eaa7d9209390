+++
status = "open"
class = "lost-data"
issue = "**`grow` wipes live files if both superblocks have gone back and the group map is damaged**. Run `fsck` first."
scripts = ["grow-still-wipes-live-groups"]
+++

# `grow` wipes live files if both superblocks have gone back and the group map is damaged

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

A volume is grown and used. Both superblocks then go back to before the growth, and one bit of the group map goes bad. `grow` reports success, and has zeroed the inodes of synced files.
No repair brings them back. The control leaves the map sound.
Right (P115, P2): `grow` keeps every file, or refuses.

## The cause

By reading: `is_abandoned` (crates/format/src/grow.rs) takes a damaged sector of the map for one that does not list the group.

## What was tried

Nothing yet.

## The test

[`grow-still-wipes-live-groups`](../../tests/bugs/lost/grow-still-wipes-live-groups.py) is expected to fail.
