+++
status = "open"
class = "false-errors"
issue = "**A write or a punch of just a rotten sector gives `EIO`.** Write all 4 KiB of its block."
scripts = ["rotten-sector-cannot-be-rewritten"]
+++

# A rotten sector cannot be mended by writing only that sector

## How it shows

An independent tester of the operator's tools found it. One sector of a file has rotted in the block store, and a write of exactly those 512 bytes gives `EIO`. Right: it gives `EIO` only until it is written again (P296).

## The cause

A write that covers part of a block first reads all of it (`Storage::load_edge`), and fails with that read.

## What is left to try

Read such a block with its rotten sectors marked, and go on if the write covers them all. The block must not be kept for any other write until then. Nothing was tried.

## The test

[`rotten-sector-cannot-be-rewritten`](../../tests/bugs/wrong/rotten-sector-cannot-be-rewritten.py) is expected to fail.
