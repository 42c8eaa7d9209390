+++
status = "open"
class = "false-errors"
issue = "**The simulator has seen refusals that no order of calls explains.**"
no_test_yet = "It has no known trigger."
+++

# The simulator has seen refusals that no order of calls explains

## How it shows

`EACCES` and `EPERM` that no order explains (`permissions`, seeds 70689, 72437 and 72523). They stopped failing untraced.

An independent reader of the journal and the documents found that it had no entry. It is told in [`permission-refused-wrongly`](permission-refused-wrongly.md).
It takes plain use. The promises: P35.

## The cause

It has not been traced.
