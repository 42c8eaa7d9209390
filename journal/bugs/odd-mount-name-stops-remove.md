+++
status = "fixed"
+++

# `remove` and `locks` fail on a machine with a mount whose name is not UTF-8

## How it showed

A model, as a tester of 0.7.0, found it.

`remove`, `remove --status`, `remove --resume` and `locks PATH` all fail on a machine that has any mount whose name is not UTF-8.

The mount has nothing to do with the volume. It could be a stick with a Latin-1 label, or any user's FUSE mount. Each command says
"stream did not contain valid UTF-8". The timer's `--resume` fails in the same way, so that machine finishes no removal. Nodes mount and work.

Right: the commands pass over that line of the mount table.
Promises: P410, P414, P415, P350. It takes plain use, with a rare name.

## The cause

`Volume::all` and `Volume::of` (crates/cli/src/remove/volume.rs), and `mount_points` (crates/cli/src/inspect/locks.rs), read the table with the
crate procfs, which needs all of it to be UTF-8. The node has a parser of its own, in crates/machine/src/linux/mount_table.rs.

## The fix

The commands had three readers of the mount table. Now they have one, `local::mounts::table`, which takes bytes.

## The cost

Nothing in a task.

## The test

[`odd-mount-name-stops-remove`](../../tests/bugs/answers/odd-mount-name-stops-remove.py).

A second model read the fix and ran its script, and found nothing. It made no attack of its own.
