+++
status = "open"
class = "false-errors"
issue = "**A write through an `io_uring` at 2^62 gives `EFBIG`.**"
no_test_yet = "It needs one such write."
+++

# A write through an `io_uring` at 2^62 gives `EFBIG`

## How it shows

A ring's write at 2^62 gives `EFBIG`.

An independent reader of the journal and the documents found that it had no entry. It is told in [`far-ring-write-is-appended`](far-ring-write-is-appended.md).
It takes rare calls. The promises: P60.

## What is left to try

Hide no end of a file.
