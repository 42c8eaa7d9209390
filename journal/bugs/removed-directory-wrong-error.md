+++
status = "open"
class = "false-errors"
issue = "**A call in a removed directory can give another error than `ENOENT`.**"
scripts = ["removed-directory-wrong-error"]
+++

# A call in a removed directory can give another error than `ENOENT`

## How it shows

`EACCES`, `EPERM` or `EINVAL` in place of `ENOENT`. `/proc/self/fd` says "(deleted)" after another node's rename.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/testers.md](../testers.md).
It takes plain use. The promises: P37, P62.

## The cause

It has not been traced.

## The test

[`removed-directory-wrong-error`](../../tests/bugs/answers/removed-directory-wrong-error.py) tries seven calls. One differs: a `link` of a folder into the removed directory gives `EPERM`. It also shows the "(deleted)".
