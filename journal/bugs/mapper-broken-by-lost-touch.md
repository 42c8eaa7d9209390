+++
status = "open"
class = "false-errors"
issue = "**A mapper whose stores were durable gets `SIGBUS` if another change to its file is lost.**"
no_test_yet = "It needs a `touch` beside a synced mapping, and a fencing."
+++

# A mapper whose stores were durable gets `SIGBUS` if another change to its file is lost

## How it shows

A mapper whose stores were all durable gets `SIGBUS`, since another change to its file was lost.

An independent reader of the journal and the documents found that it had no entry. It is told in [`synced-stores-kill-mapper`](synced-stores-kill-mapper.md).
It takes one fault. The promises: P46; P47 allows it.

## What is left to try

Break only the authors' handles.
