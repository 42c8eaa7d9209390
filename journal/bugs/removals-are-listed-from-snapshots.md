+++
status = "fixed"
+++

# `remove --status` listed the removals in mounted snapshots

## How it showed

A model, as a tester, found it. With a snapshot mounted, `remove --status` showed a failed removal that had since been finished, and exited with 3. No release has it.

## The cause

[The fix for read-only mounts](removals-cannot-be-listed-read-only.md) dropped the filter that had also kept snapshots out. The timer's `--resume` looked into each of them too.

## The fix

With no folder given, both pass over a snapshot, which the mount table shows by its source.

## The cost

Nothing.

## The test

[`removals-are-listed-from-snapshots`](../../tests/bugs/wrong/removals-are-listed-from-snapshots.py).
