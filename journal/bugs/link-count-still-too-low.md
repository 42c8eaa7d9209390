+++
status = "open"
class = "false-errors"
issue = "**`link` can give `ENOENT` if its node stalls for a second.**"
no_test_yet = "It needs the race of `link-count-too-low`, with a pause inside it."
+++

# `link` can give `ENOENT` if its node stalls for a second

## How it shows

`link` gives `ENOENT` if its node stalls for a second.

An independent reader of the journal and the documents found that it had no entry. It is told in [`link-count-too-low`](link-count-too-low.md).
It takes one fault. The promises: P37.

## What is left to try

Wait until the deadline.
