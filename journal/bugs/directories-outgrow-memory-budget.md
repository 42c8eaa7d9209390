+++
status = "fixed"
+++

# A node that walks many directories grows past its memory budget

## How it shows

An independent tester of large loads found it, on release 0.5.0.

One `find` walks a tree of 150,000 directories, slowly, and the node's daemon grows to several times its memory budget and stays there.
Right: it stays within the budget (P9). It grows by about 700 bytes for each directory that it has ever seen, at any rate of scanning.

## The cause

By reading: `Tree` in crates/mount/src/metadata/tree.rs keeps a record of each directory until the kernel forgets it. No budget counts these,
and nothing asks the kernel to forget. With CONTROL=1 the tree has files in place of the directories. MEGABYTES and COUNT change the sizes.

## The fix

The tree may have a sixteenth of the budget, which is 33,000 directories by default. Each time that so many more have come, the daemon asks the kernel to drop every inode that is not in use and has no pages: files first, and then directories from the deepest up.
A record is also smaller, since its list of names had room for four. With a budget of 32 MiB the daemon now stays at 25 MiB, in one run.

To invalidate the names instead would work on any kernel, but it unmounts what is mounted there, and makes working directories look deleted.

## The cost

A node that uses more directories than that looks its names up again after each shedding.

[Some directories cannot be dropped](kept-directories-outgrow-memory-budget.md).

## The test

[`directories-outgrow-memory-budget`](../../tests/bugs/stuck/directories-outgrow-memory-budget.py), unchanged.
