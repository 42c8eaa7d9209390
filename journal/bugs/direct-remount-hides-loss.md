+++
status = "open"
class = "lost-data"
issue = "**`syncfs` and `umount` succeed after a loss** if the mount was made read-only without `mount.glockworks`, as by `mount -i`. Run `sync -f` before such a remount."
races = ["direct-remount-hides-loss"]
+++

# A read-only remount that bypasses the helper hides a loss from `syncfs` and `umount`

## How it shows

`syncfs` and `umount` succeed after a loss if the mount was made read-only without `mount.glockworks`, as by `mount -i`. Run `sync -f` before such a remount.

The developer who [fixed this for the helper](remount-hides-loss.md) found what was left. By reading, a loss that comes between the helper's sync and its remount is hidden too.

## The cause

Linux drops the result of the sync that it makes for a remount, and passes no `syncfs` of a read-only mount on.

## What was tried

The helper now makes a `syncfs` of its own first. No fix is known for `syncfs`. One is left to try for `umount`, and has not been built: it could read the node's mark in `/run/glockworks`, which an unreported loss keeps set.

## The test

[`direct-remount-hides-loss`](../../tests/bugs/lost/direct-remount-hides-loss.py) is expected to fail.
