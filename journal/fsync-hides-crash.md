# `fsync` succeeds for a file whose changes a crashed node has lost

This bug is open.

## How it shows

A program appends to a file and closes it. The node's daemon dies, and another takes its place. The program opens the file again and syncs it. That returns 0, and the append is gone.
After a fencing the sync would fail. The developer who fixed [the same for `syncfs` and `umount`](umount-hides-crash.md) found it.

## The cause

The new daemon learns only that its predecessor may have lost something, and not which inodes.

## What was considered

None of these was built.

- **Fail every file's first `fsync` after such a crash.** Databases stop when a sync fails, and most of them would have lost nothing.
- **Keep the list of changed inodes beside the mark.** This should work. But each entry must go as its commit lands, or files that were safe fail their syncs, and the mount does not hear of commits.
  It also costs a write outside the process for each inode that is changed.

## What to do

Sync through the handle that wrote, which gives `ENOTCONN` after a crash, or use `syncfs`.

## The test

`fsync-hides-crash` in `tests/bugs/lost`.
