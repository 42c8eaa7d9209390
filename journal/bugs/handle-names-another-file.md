+++
status = "open"
class = "wrong-data"
issue = "**A deleted file's handle fits a new file once in 4 million uses of its sector.**"
no_test_yet = "It needs as many creates and deletions in one sector."
+++

# A deleted file's handle fits a new file once in 4 million uses of its sector

## How it shows

A deleted file's handle fits a new file once in 4 million uses of its sector.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/handles-that-last.md](../handles-that-last.md).
It takes rare calls. The promises: P162.

## What is left to try

A longer generation in the handle.
