+++
status = "fixed"
+++

# Records of losses used up the room that is kept for deletions

## How it showed

An independent tester of the core found it by reading, and then showed it on real mounts with no fault. It broke P52 and P53.

On a full volume of 1 GiB, node 1 had 3,000 files open, each of 256 bytes and with an attribute of 50. Node 0 overwrote one byte of each, and got `ENOSPC` after 2,344 of them.
A truncate to zero then gave `ENOSPC`. So did each deletion after the first 27 of files that were still open, even that of the file which filled the volume.
With the overwrites left out, every deletion succeeded. With no file open on node 1, so did every overwrite.

On a store whose own disk of 800 MiB was full, 22,932 such overwrites used up its reserve of 64 MiB, since those blocks were not counted. The next gave `EIO` after 25 s, and so did a deletion on that node.

## The cause

Before a write to a file that another node has open, the writer enters itself in the file's [record of losses](../a-record-of-losses.md). That transaction could use the reserve (`volume::losses::enter`).
If the inode's sector has no room for the record, its tree takes a block. The record went within 2 s, but the block stayed with the file. So plain writes drained the reserve for good.
A deletion needs it once the list of deleted files has outgrown its slot's inode.

## The fix

A write's entry may not use the reserve. If it finds no room, the write is committed before its answer instead. A record that goes takes its block with it, if the tree then fits in the inode.
A loss may still use the reserve, and so may [a few entries](mappers-use-up-reserve.md) for stores to files that another node may have open. A lone mapper that finds no room goes without one, [as a lone writer does](lone-writer-hides-loss.md). So [mappings can still use it up](mappers-use-up-reserve.md).

## The cost

On a full volume such a write waits for a commit.

## The tests

[`loss-records-use-up-reserve`](../../tests/bugs/wrong/loss-records-use-up-reserve.py), unchanged.
[`loss-records-fill-the-store`](../../tests/bugs/stuck/loss-records-fill-the-store.py) showed the store's case in 7 of 12 runs before the fix.
