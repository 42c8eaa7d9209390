+++
status = "open"
class = "false-errors"
issue = "**A healthy node's move once gave `EIO` after 2.7 s, beside a cut link.**"
no_test_yet = "It has no known trigger."
+++

# A healthy node's move once gave `EIO` after 2.7 s, beside a cut link

## How it shows

A healthy node's move gave `EIO` after 2.7 s, in 1 run of 41.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/bugs/move-beside-cut-gives-estale.md](move-beside-cut-gives-estale.md).
It takes one fault. The promises: P14, P74.

## The cause

It has not been traced.
