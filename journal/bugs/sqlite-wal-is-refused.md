+++
status = "open"
class = "false-errors"
issue = "**SQLite's WAL mode is refused to a second node.**"
scripts = ["sqlite-wal-is-refused"]
+++

# SQLite's WAL mode is refused to a second node

## How it shows

A second node is refused a free lock, by the file's name. Other programs with an unsynced shared index are not guarded.

An independent reader of the journal and the documents found that it had no entry. It is told in [`sqlite-wal-hides-commit`](sqlite-wal-hides-commit.md).
It takes plain use. The promises: P19, P30.

## What is left to try

A sync at each unlock failed. Kill all nodes' mappers when stores are lost.

## The test

[`sqlite-wal-is-refused`](../../tests/bugs/answers/sqlite-wal-is-refused.py) has the second node fail with `locking protocol`.
