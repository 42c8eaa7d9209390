+++
status = "open"
class = "wrong-data"
issue = "**A fenced node's kernel takes its open files to be 2^62 bytes long**, until it has joined again. An append then gives `EIO`, or `SIGXFSZ` under a limit, and a `copy_file_range` within a file can fail for 25 s more. A `stat` or `SEEK_END` that stands still just then can give that size, and a truncate can wait 25 s for a fault. Call again."
scripts = ["fencing-kills-appender"]
+++

# A fenced node's kernel goes by a false size

## How it shows

These are what is left of [`hidden-end-kills-appender`](hidden-end-kills-appender.md), [`hidden-end-is-seen`](hidden-end-is-seen.md) and [`hidden-end-stalls-truncate`](hidden-end-stalls-truncate.md), now that [a mere lapse hides no end](../no-lock-moves-without-proof.md).
The first is shown at a fencing. The others follow by reading.

## The cause

A fenced node's locks move before it has opened its files again, so others can grow them unheard. Only a false size keeps `sendfile` from stopping at the old end.

## What was tried

No write lands by that size: see [`hidden-end-makes-huge-file`](hidden-end-makes-huge-file.md) and [`fencing-throws-position-to-far-end`](fencing-throws-position-to-far-end.md). The three files above have the attempts at the rest.
What is left to try is to kill every program that has a file open for reading on a fenced node, which would end P46.

## The test

[`fencing-kills-appender`](../../tests/bugs/wrong/fencing-kills-appender.py) is expected to fail.
