+++
status = "open"
class = "wrong-data"
issue = "**A long `write` that is cut short within a damaged block counts up to 4 KiB that it has not written.** The block goes on giving `EIO`. After a short count on a damaged file, write again from the start of that block."
scripts = ["cut-write-counts-withheld-bytes"]
+++

# A write that is cut short in a damaged block counts bytes that it has not written

A model found it, as a tester of [the change that caused it](whole-rewrite-cannot-mend-damage.md).

## How it shows

A `write` of 2 MiB over damaged blocks meets a page of its buffer that cannot be read. It counts 1,048,560 bytes, and only 1,044,480 can be read.

By reading, a next piece that fails does the same. And if the disk later gives the old block rightly, its old bytes are served.

## The cause

A piece is answered in full while its last bytes wait for the next piece, which never comes.

## Options

The answer cannot be taken back, and part of a damaged block cannot be stored. A short count at the block's edge would be true, but would cut every such call short.
The change stays, since before it no long write from an unaligned buffer could mend a file, and this takes a second mishap.

## The test

[`cut-write-counts-withheld-bytes`](../../tests/bugs/wrong/cut-write-counts-withheld-bytes.py) shows it.
