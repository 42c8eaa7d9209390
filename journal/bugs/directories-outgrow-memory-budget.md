+++
status = "open"
class = "hangs"
issue = "**A node that walks many directories grows past its memory budget**."
scripts = ["directories-outgrow-memory-budget"]
+++

# A node that walks many directories grows past its memory budget

## How it shows

An independent tester of large loads found it, on release 0.5.0.

One `find` walks a tree of 150,000 directories, slowly, and the node's daemon grows to several times its memory budget and stays there.
Right: it stays within the budget (P9). It grows by about 700 bytes for each directory that it has ever seen, at any rate of scanning.

## The cause

By reading: `Tree` in crates/mount/src/metadata/tree.rs keeps a record of each directory until the kernel forgets it. No budget counts these,
and nothing asks the kernel to forget. With CONTROL=1 the tree has files in place of the directories. MEGABYTES and COUNT change the sizes.

## What was tried

Nothing yet.

## The test

[`directories-outgrow-memory-budget`](../../tests/bugs/stuck/directories-outgrow-memory-budget.py) is expected to fail.
