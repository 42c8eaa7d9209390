+++
status = "open"
class = "false-errors"
issue = "**A node that has waited on a copy of the store's folder ends when the right folder comes back**, and calls that an old copy. Start the node again, and leave the store as it is."
scripts = ["waiting-node-refuses-right-disk"]
+++

# A node that has waited on a copy calls the right disk an old copy

## How it shows

An independent tester of the fixes found it. After a power cut the store is started on a copy by mistake. Nodes wait, and their log says to start the store on the current folder.
When that is done, they end with "it holds an old copy of the disk". An operator who believes that may go back to the copy.
The right folder is not marked, and nodes that are started again find everything.

The wait came with [a fix](recent-copy-of-disk-believed.md). Before it, such a copy was believed.

## The cause

A node remembers the store's run from the moment that it attaches (`Memory::note_attached`), even if it only waits. The right folder does not know the copy's run, and refuses whoever has seen it.

## What is left to try

Forgetting what was seen of an unproven copy, if the node has had no key there. Nothing has been tried.

## The test

[`waiting-node-refuses-right-disk`](../../tests/bugs/answers/waiting-node-refuses-right-disk.py) is expected to fail.
