+++
status = "open"
class = "hangs"
issue = "**`rm -rf` of thousands of moved directories has taken over a minute.**"
no_test_yet = "It has no known trigger."
+++

# `rm -rf` of thousands of moved directories has taken over a minute

## How it shows

`rm -rf` ran past 60 s in 2 of 2 runs, with thousands of directories left.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/promise-checks.md](../promise-checks.md).
It takes one fault. The promises: P81.

## The cause

It has not been traced.
