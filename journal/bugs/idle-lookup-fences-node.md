+++
status = "fixed"
+++

# Loans were too short for a program that frees a large inode

## How it showed

A program read 1.5 GB of a file that another node had renamed. A second program, at the lowest priority on a busy core, then looked for the old name, while
another node changed the file's mode. The daemon stood still for over 6 s. The node was fenced, and root's unsynced write was lost.

## The cause

The lookup made the kernel discard the file's only entry, and free the inode in that program's thread. [Dropping the pages beforehand](nice-rm-fences-node.md)
covers only removals on this node. A loan of 100 µs in every 2 ms gave the thread a twentieth of a processor.

## The fix

A loan doubles, up to 20 ms, for as long as the thread is found to be freeing an inode.

By reading, three kinds of thread that can hold a lock of ours got no loan at all, and now do: one that reclaims or moves memory inside an unrelated fault or on its way out of
the kernel, one that has been killed and is giving up its mappings, and one that has just locked an inode for a `chmod`, a `chown`, a `mkdir` or an `rmdir`.

## The test

`tests/bugs/users/idle-lookup-fences-node.py`, and the stacks in a unit test of `machine/starvation.rs`.

## The cost

By reading, a starved program that frees a large inode has up to nine tenths of a core meanwhile, and can keep its last loan for up to 20 ms afterwards.

## What is left

The event loop [still waits](event-loop-waits-for-starved-program.md) for as long as the work takes, but a large inode [is now freed by the daemon](freed-cache-fences-node.md).

## Attempts to break it

It was only read. No thread that holds a lock of ours was found to go without a loan. But nothing limits how many threads can have long loans in turn.
