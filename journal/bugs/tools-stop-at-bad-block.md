+++
status = "open"
class = "false-errors"
issue = "**`fsck` and `grow` stop at a block that cannot be read.**"
no_test_yet = "It needs the disk of `unreadable-block-stops-repair`, and a demand that the repair ends."
+++

# `fsck` and `grow` stop at a block that cannot be read

## How it shows

`fsck` and `grow` stop at a block that cannot be read.

An independent reader of the journal and the documents found that it had no entry. It is told in [`unreadable-block-stops-repair`](unreadable-block-stops-repair.md).
It takes one fault. The promises: P117, P118.

## What is left to try

Let the operator have it taken for damaged.
