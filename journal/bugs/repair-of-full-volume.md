+++
status = "fixed"
+++

# A repair of a full volume could be refused, or be unsafe to interrupt

## How it showed

When no block was free, a repair was refused if it needed a node for the names that it adds to `/lost+found`. It damaged the volume if it was interrupted, and its new trees were too large for one journal.

## The cause

A repair is safe to interrupt because new trees go to free blocks. It counted no block as free that a bitmap had marked, not even those of the directory that was lost. With none, the trees go over the old ones.

The background is in [Repairing a volume](../repairing-a-volume.md).

## The fix

Once the unmarked blocks are used up, a repair takes those that no inode leads to: a lost directory's, a slot's tree, and all that was waiting to be freed. It never takes a damaged node's block,
since the old tree still points there. Items go in by the order of their keys, so a new tree is no larger than the old.

Trees that must go over old ones are first written to the journals, which are empty by then, and now to as many as it takes. The superblock says whether all of those records are there.
If the repair is cut short before that, the next one ignores them, and otherwise it replays them.

## The test

[`repair-of-full-volume`](../../tests/bugs/wrong/repair-of-full-volume.py), and the tests that begin with `a_repair_with_no_free_block` in `crates/format/tests/format/repairing.rs`, which cut the power at every request.

## The cost

By reading, and only on a volume with no free block: two more writes of the new trees, and of the superblock. The superblock's mark of a repair has one more value.

## Attempts to break it

By reading, a block that is taken as ownerless is one that the repair would have freed anyway. Journals are replayed and flushed before any is used again, the sources of copies stay claimed, and each order in which the two superblocks
can be cut short gives a safe state. Nothing was found.

## What is left

[Both cases are refused](repair-outgrows-reserve.md). Both limits need the volume's reserve, a five-hundredth of its blocks, to be too small or to be owned by files. Only calls that free space draw on it.
A repair is then still refused, with nothing written, if the names in `/lost+found` need more blocks than the lost directories had. And it is unsafe to interrupt, and so made only if the operator insists, if its new trees exceed half of all journals, which by default is at least 64 MiB.
