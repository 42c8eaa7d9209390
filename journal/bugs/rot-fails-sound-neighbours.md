+++
status = "fixed"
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

## The fix

If the wider read fails, only the bytes that were asked for are read. A read near a rotten sector so costs two.

## The test

[`rot-fails-sound-neighbours`](../../tests/bugs/wrong/rot-fails-sound-neighbours.py).
