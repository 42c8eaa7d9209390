+++
status = "fixed"
+++

# A node that has waited on a copy calls the right disk an old copy

## How it shows

An independent tester of the fixes found it. After a power cut the store is started on a copy by mistake. Nodes wait, and their log says to start the store on the current folder.
When that is done, they end with "it holds an old copy of the disk". An operator who believes that may go back to the copy.
The right folder is not marked, and nodes that are started again find everything.

The wait came with [a fix](recent-copy-of-disk-believed.md). Before it, such a copy was believed.

## The cause

A node remembers the store's run from the moment that it attaches (`Memory::note_attached`), even if it only waits. The right folder does not know the copy's run, and refuses whoever has seen it.

## The fix

A process that has written nothing, and has no handle open, forgets the store that it has seen (`StoreClient::forget_unused_store`). A candidate whose handle is refused begins again. It costs a task nothing.

## The test

[`waiting-node-refuses-right-disk`](../../tests/bugs/answers/waiting-node-refuses-right-disk.py). Its node now waits for masters, since from level 17 a copy alone makes nobody wait.

A second model [attacked the fix](../noting-the-disks-marks.md#a-second-models-attack) with crashes of everything, stops and upgrades.
