+++
status = "open"
class = "hangs"
issue = "**A repair that was killed leaves the store read-only to NBD tools**, so a backup cannot be put back. Run `glockworks format --force` first."
scripts = ["killed-repair-blocks-restore"]
+++

# A repair that was killed leaves the store read-only to NBD tools

## How it shows

An independent tester of [a fix](stalled-repair-writes-late.md) found it, and that fix caused it. `fsck --repair` is killed after its first writes, and the operator puts a backup in its place. `nbdcopy` says that the destination is read-only.

## The cause

The repair's key stays, and the store takes no write without a key while there is one. A standard tool cannot preempt it.

## What was tried

The store could let such a tool write beside the key, or drop the key when its connection ends. Neither was built. A repair that is only paused or cut off would then write into the restored volume,
which is the worse bug that the key cured. What is left to try is for the store to preempt a tool's key at a standard tool's first write. The store would have to tell the two kinds of key apart.

`fsck` now names the key and the way out: run the repair again, or run `glockworks format --force` before the restore.

## The test

[`killed-repair-blocks-restore`](../../tests/bugs/wrong/killed-repair-blocks-restore.py). It also asserts that `fsck` gives the way out, and that the restore works after it.

A tester found that a repair which is killed after its last write leaves a sound volume, and that a plain second repair then keeps the key, though `fsck` advises just that. `--fence-crashed` removes it. That case has no test.
