+++
status = "open"
class = "false-errors"
issue = "**`grow` can fail past 512 TiB, with only `error 5`.**"
no_test_yet = "It needs a store on ext4, whose files have a limit."
+++

# `grow` can fail past 512 TiB, with only `error 5`

## How it shows

It gives only `error 5`, though `docs/limits.md` allows 1 PiB.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/testers.md](../testers.md).
It takes rare calls. The promises: P115.

## The cause

It has not been traced.
