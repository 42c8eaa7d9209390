+++
status = "fixed"
+++

# `grow` wipes live files if both superblocks have gone back and the group map is damaged

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

A volume is grown and used. Both superblocks then go back to before the growth, and one bit of the group map goes bad. `grow` reports success, and has zeroed the inodes of synced files.
No repair brings them back. The control leaves the map sound.
Right (P115, P2): `grow` keeps every file, or refuses.

## The cause

`is_abandoned` (crates/format/src/grow.rs) takes a damaged sector of the map for one that does not list the group.

## The fix

`grow` wipes nothing by itself. If it finds a group past the end that the volume has used, and that no sound map lists, it refuses, and names `--wipe-old-groups` and `--keep-old-groups`. A map that has gone back looks just like a restore, so no check of the disk short of a whole `fsck` could choose.

A repair had the same mistake. If the map's last sector is damaged, it now looks at the groups' headers before it gives any up.

## The cost

After a restore to a smaller size, `grow` needs a flag.

## The test

[`grow-still-wipes-live-groups`](../../tests/bugs/lost/grow-still-wipes-live-groups.py) showed it on release 0.5.0, and passes now. It used to pass at any refusal, and now goes on to demand every file. `regrown-volume-revives-groups` now demands the refusal, and then gives the flag.
