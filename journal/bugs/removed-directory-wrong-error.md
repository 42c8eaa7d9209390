+++
status = "open"
class = "false-errors"
issue = "**A call in a removed directory can give another error than `ENOENT`.**"
no_test_yet = "It needs each call in a directory that another node has removed."
+++

# A call in a removed directory can give another error than `ENOENT`

## How it shows

`EACCES`, `EPERM` or `EINVAL` in place of `ENOENT`. `/proc/self/fd` says "(deleted)" after another node's rename.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/testers.md](../testers.md).
It takes plain use. The promises: P37, P62.

## The cause

It has not been traced.
