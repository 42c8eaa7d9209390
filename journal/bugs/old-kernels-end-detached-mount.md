+++
status = "open"
class = "false-errors"
issue = "**Before Linux 6.18, a detached mount is ended in order to fail overlapping calls of `syncfs`.**"
no_test_yet = "It needs `guest/detached`, with no dead mount allowed."
+++

# Before Linux 6.18, a detached mount is ended in order to fail overlapping calls of `syncfs`

## How it shows

The node ends its mount to fail overlapping calls of `syncfs`.

An independent reader of the journal and the documents found that it had no entry. It is told in [`old-kernels-detached-syncfs`](old-kernels-detached-syncfs.md).
It takes one fault and rare calls. The promises: P40, P46.

## What is left to try

Restore ab14e078. It worked, and only the ban removed it.
