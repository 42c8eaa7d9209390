+++
status = "open"
class = "false-errors"
issue = "**`msync` has given `EIO` in races with no fault.**"
no_test_yet = "It has no known trigger."
+++

# `msync` has given `EIO` in races with no fault

## How it shows

Four of the last 6,489 races gave `EIO` from `msync`. Only one was read.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/soak-runs.md](../soak-runs.md).
It takes rare calls. The promises: P25, P37.

## The cause

It has not been traced.
