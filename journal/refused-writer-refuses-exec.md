# An `exec` gives `ETXTBSY`

**This bug is open.**

## How it shows

An `exec` gives `ETXTBSY` while an open for writing on its node is being refused. Try again.

## The cause

It is not traced. An open for writing seems to count as a writer on its node until the refusal comes.

The background is in [Locks that end with a close](locks-that-end-with-a-close.md).

## What was tried

Nothing has been tried.

## The test

[`refused-writer-refuses-exec`](../tests/bugs/wrong/refused-writer-refuses-exec.py) is expected to fail.
