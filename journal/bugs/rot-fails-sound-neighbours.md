+++
status = "open"
class = "false-errors"
issue = "**Through a handle that can write, one rotten sector fails short reads of the sound pages around it too.** Read the file through a read-only handle."
scripts = ["rot-fails-sound-neighbours"]
+++

# One rotten sector fails reads of its sound neighbours

## How it shows

One sector of a file rots in the store. Read page by page through an `O_RDONLY` handle, only page 100 gives `EIO`. Through an `O_RDWR` handle, pages 96 to 111 do.

It showed in 3 runs of 3, and in none of 2 with read-only handles.

It was found by an independent tester of the operator's tools.

## The promise

P296, and `docs/block-store.md`: "That part of that file gives `EIO`."

## The cause

`read_and_keep` (`crates/fs/src/calls/data/read.rs`) widens a short read with `fetch_around`, and gives the caller the error of the wider one.

## A cure to try

If the wider read fails at the disk, read only the pages that were asked for.

## The test

[`rot-fails-sound-neighbours`](../../tests/bugs/wrong/rot-fails-sound-neighbours.py) is expected to fail.
