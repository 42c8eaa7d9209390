+++
status = "open"
class = "false-errors"
issue = "**A write over a file's rotten sector gives `EIO`** unless it covers the whole block of 4 KiB. Write the block, or replace the file."
scripts = ["rotten-sector-cannot-be-rewritten"]
+++

# A rotten sector cannot be written again by itself

## How it shows

An independent tester of the operator's tools found it, at 64a21240, from an earlier tester's lead.

One sector of a file rots in the block store. A write of exactly that sector gives `EIO`, and so does a punch of it. P296 says that it gives `EIO` only until it is written again.
A truncate that cuts it off succeeds, but the sound start of its block still cannot be read. Writing or punching the whole block mends the file. No wrong bytes were read in any of these.

## The cause

A node reads a file's data in whole blocks, and the store fails a read that has any rotten sector. A write that covers part of a block needs the rest (`write_blocks` in `crates/fs/src/volume/contents.rs`).

## The test

[`rotten-sector-cannot-be-rewritten`](../../tests/bugs/wrong/rotten-sector-cannot-be-rewritten.py).
