+++
status = "fixed"
+++

# `umount` succeeded after changes had been lost

## How it showed

A node was fenced with 20 new files that it had not committed, and rejoined. `umount` returned 0 and said nothing.

## The cause

The helper looked only at how the node ended, and the new incarnation had left cleanly.

## The fix

The helper calls `syncfs` first, unmounts, and then reports that call's error (`cli/src/helper/mod.rs`). A `sync` no longer counts as having been told of a loss,
since it cannot return an error, and operators often run it just before.

## The test

`umount-hides-lost-changes` in `tests/bugs/lost`. No test runs `sync`, which would wait for every other test's stuck mount.

## The cost

At first, with the store away, [`umount` took longer to fail](umount-outlasts-its-limit.md).

## What is left

`umount -l` and `umount -f` do not wait, and so report nothing.

## Attempts to break it

`umount` gave the right answer for a read-only mount, a busy one, a node that had just crashed, a daemon that was paused for 3 s, and a store that was away, which took 85 s.
The handling of `sync` was only read.
