+++
status = "open"
class = "false-errors"
issue = "**A rotten sector makes the rest of its block of 4 KiB give `EIO` too**, for reads, and for writes that leave any of the rot. Write the whole block, or replace the file."
scripts = ["rotten-neighbour-blocks-write"]
+++

# A rotten sector fails writes to the rest of its block

Found while making the fix that is named below.

## How it shows

It is what [the fix for one rotten sector](rotten-sector-cannot-be-rewritten.md) leaves. If two sectors of a block have rotted, neither can be written by itself, though P296 says that a write ends the error. No wrong bytes are read.

## The cause

A node buffers, writes and reads file data in whole blocks. To write the block it would have to make up the other sector's bytes, which would then pass for sound.

## What was tried

Nothing more. A cure needs runs of single sectors in the buffer, the commit and the reads that they overlay.

## The test

[`rotten-neighbour-blocks-write`](../../tests/bugs/wrong/rotten-neighbour-blocks-write.py).
