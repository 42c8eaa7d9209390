+++
status = "fixed"
+++

# A repair that was killed left the store read-only to NBD tools, with no word of why

## How it showed

An independent tester of [a fix](stalled-repair-writes-late.md) found it, and that fix caused it. `fsck --repair` is killed after its first writes, and the operator puts a backup in its place. `nbdcopy` says that the destination is read-only.

## The cause

The repair's key stays, and the store takes no write without a key while there is one. A standard tool cannot preempt it.

## What was tried

The store could let such a tool write beside the key, or drop the key when its connection ends. Neither was built. A repair that is only paused or cut off would then write into the restored volume,
which is the worse bug that the key cured. The store could also preempt a tool's key at a standard tool's first write. It would have to tell the two kinds of key apart, and so know of the file system.

## The fix

The refusal is right, and stays. `fsck` names the key and the ways out: run the repair again with `--fence-crashed`, or run `glockworks format --force` before the restore.

It used to say only "run it again". A repair that is killed after its last write leaves a sound volume, so a plain second repair had nothing to do, and kept the key.

## The test

[`killed-repair-blocks-restore`](../../tests/bugs/wrong/killed-repair-blocks-restore.py) used to count the refusal as the bug. It now requires it, and tries both ways out, one of them after the repair's last write.
