+++
status = "open"
class = "wrong-data"
issue = "**A crash can keep only the start of an append of over 1,016 KiB or 255 segments**, if that came from an `io_uring`, or from an `io_submit` with other long writes to the file, or has `RWF_APPEND` and short segments, or its buffer could not be read within 2 s. Append with `write` or `writev`, or keep records shorter."
races = ["crash-tears-asynchronous-append"]
+++

# A crash can tear an asynchronous append

This is what remains of [`crash-tears-append-of-one-mib`](crash-tears-append-of-one-mib.md). That fix copies the rest of a call from its caller, which needs the very call to be known.
Any other append is written piece by piece, and a commit can fall between two.

## What was tried

A second model extended the copy to an `io_submit` in which only one entry fits the piece. [`crash-tears-submitted-append`](../../tests/bugs/wrong/crash-tears-submitted-append.py) shows that it works.

| What is left | A fix to try |
|---|---|
| Several entries of a batch fit | Choose by their first bytes. Records that begin alike would still be torn |
| An entry of a ring may be a later write's | No copy is safe: a wrong end is worse than a missing one. It needs [a mark in the inode](../what-close-and-appends-confirm.md#whole-appends), and so a new format |
| With `RWF_APPEND`, a first piece under 1,016 KiB is written without a look at its call. Another node can then cut it short too, with a true count | A look at each write that extends a file, which every task would pay for |

## The test

[`crash-tears-asynchronous-append`](../../tests/bugs/wrong/crash-tears-asynchronous-append.py) has batches of two.
