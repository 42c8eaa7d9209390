+++
status = "fixed"
+++

# A rotten sector cannot be written again by itself

## How it showed

An independent tester of the operator's tools found it, at 64a21240, from an earlier tester's lead.

One sector of a file rots in the block store. A write of exactly that sector gives `EIO`, and so does a punch of it. P296 says that it gives `EIO` only until it is written again.
A truncate that cuts it off succeeds, but the sound start of its block still cannot be read. Writing or punching the whole block mends the file. No wrong bytes were read in any of these.

## The cause

A node reads a file's data in whole blocks, and the store fails a read that has any rotten sector. A write that covers part of a block needed the whole of it (`write_blocks` in `crates/fs/src/volume/contents.rs`).

## The fix

A write or a punch says which sectors of the block it keeps. If the read of the block fails, the node reads each sector by itself, and fails only if one of those is among them (`fs::volume::edges`).
The block is cached with a note of what it lacks, so no other write can take the gap for zeros.

Reading with the store's flag that gives rotten bytes as they are would take one request, but does not say which sectors they are.

Since 0.8.0, a block that has a sum takes such a write [only if the sum then fits](mended-sector-blesses-its-neighbour.md).

Still open: [a write fails if it leaves another rotten sector in its block](rotten-neighbour-blocks-write.md).

## The cost

Up to eight more reads, and only after one has failed.

## The test

[`rotten-sector-cannot-be-rewritten`](../../tests/bugs/wrong/rotten-sector-cannot-be-rewritten.py). With the fix it gained a punch, and three writes that leave some of the rot and must fail.
