+++
status = "open"
class = "hangs"
issue = "**On a slow disk, what a dead node deleted is not freed**, until a node mounts in its slot."
scripts = ["slow-discards-keep-a-left-nodes-space"]
+++

# On a slow disk, what a dead node deleted is not freed

## How it shows

An independent tester of hot inodes found it, on release 0.5.0.

The space of files that a crashed node had just deleted never comes back, if the disk takes 30 ms to answer.

A node deletes every second one of 600 files of 256 KiB, and is killed before it has freed their blocks. The others then discard the same
blocks every few seconds, for good, and free none. Right: the space comes back soon (P28), as it does if the node lives.

## The cause

By reading: `take_turn` in crates/fs/src/calls/reaper/mod.rs drops the work on a vacant slot after `CARETAKER_TURN`, which is 1 s.
`clear_pending_frees` (reaper/pending.rs) discards a whole batch, 256 runs and four at a time, before it frees any. So a batch that
takes over 1 s starts again at every turn. CONTROL=1 does not kill the node.

## What was tried

Nothing yet.

## The test

[`slow-discards-keep-a-left-nodes-space`](../../tests/bugs/stuck/slow-discards-keep-a-left-nodes-space.py) is expected to fail.
