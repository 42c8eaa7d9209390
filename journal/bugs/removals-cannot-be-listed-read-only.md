+++
status = "fixed"
+++

# `remove --status` and `--resume` fail on a gateway or a read-only mount

## How it showed

A model, as a tester of 0.7.0, found it.

The farm has a removal that is not finished. On a gateway's machine, or on a node that is mounted `ro`, `glockworks remove --status` fails with "cannot read the list of removals: Read-only file system".
So does `--resume`, which the package's timer runs on every machine, so that unit fails there every few minutes.

Right: `--status` lists the removal and exits with 3, and `--resume` passes over a mount through which it cannot work (P415, P476).

It takes plain use.

## The cause

Crates/cli/src/remove/records.rs opens each record with `O_RDWR`, even to look at it.

## The fix

A record that cannot be opened for writing is opened for reading, and a resumption passes over it. Without a path, `--status` now looks at read-only mounts too.

## The cost

Nothing in a task.

## The test

[`removals-cannot-be-listed-read-only`](../../tests/bugs/answers/removals-cannot-be-listed-read-only.py).

A second model attacked the fix with a mounted snapshot, [which it had broken](removals-are-listed-from-snapshots.md).
