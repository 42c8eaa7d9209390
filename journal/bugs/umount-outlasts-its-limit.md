+++
status = "fixed"
+++

# With the store away, `umount` took longer than 80 s

## How it showed

It took 85 s, and by reading could take 105.

## The cause

The [`syncfs` that reports losses](umount-hides-lost-changes.md) waited out a call's deadline, and only then did the helper begin its 75 s of waiting for the node.

## The fix

Those 75 s now begin before the `syncfs` (`cli/src/helper/mod.rs`).

## The test

`umount-outlasts-its-limit` in `tests/bugs/hangs`.

## The cost

The node keeps its own 60 s to write back, so it may still be trying when `umount` fails. The error says so.
