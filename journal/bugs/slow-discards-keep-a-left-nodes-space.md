+++
status = "fixed"
+++

# On a slow disk, what a dead node deleted is not freed

## How it shows

An independent tester of hot inodes found it, on release 0.5.0.

The space of files that a crashed node had just deleted never comes back, if the disk takes 30 ms to answer.

A node deletes every second one of 600 files of 256 KiB, and is killed before it has freed their blocks. The others then discard the same
blocks every few seconds, for good, and free none. Right: the space comes back soon (P28), as it does if the node lives.

## The cause

The caretaker dropped its work on each list of a vacant slot after 1 s, in case a new node wanted the slot. A batch of 256 runs is discarded before any is freed, so a batch that took longer began again at every turn.
Orphans, pending inodes and leftover intents also began from their first entries, so a few slow ones could starve the rest.

## The fix

The turn is gone. The work on a slot runs to its end, and is dropped only when another node really asks for the slot's lock. That node then goes on with it.
Four slots, and sixteen directories of one, are worked on side by side, so that one which waits holds up no other. A sweep of free space that fails goes on from the group that it had reached.

The script's space now comes back in 5 s.

## The test

[`slow-discards-keep-a-left-nodes-space`](../../tests/bugs/stuck/slow-discards-keep-a-left-nodes-space.py) shows it on release 0.5.0.
