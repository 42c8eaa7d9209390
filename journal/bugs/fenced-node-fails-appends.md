+++
status = "open"
class = "false-errors"
issue = "**With no fence agent, some calls fail on a fenced node where others wait.** If the file is open for reading there too, an append gives `EIO`, or `SIGXFSZ` and `EFBIG` under a limit on file sizes. A `copy_file_range` within a file can give `EIO` for 25 s more, and a truncate can wait 25 s for a fault. Nothing is written. Call again, and set no such limit."
scripts = ["fencing-kills-appender"]
+++

# With no fence agent, an append fails on a fenced node

## How it shows

These are what is left of [`hidden-end-kills-appender`](hidden-end-kills-appender.md) and [`hidden-end-stalls-truncate`](hidden-end-stalls-truncate.md), now that [a mere lapse hides no end](../no-lock-moves-without-proof.md).
The signal is shown at a fencing. The others follow by reading.

## The cause

The kernel places an append, and judges it against `RLIMIT_FSIZE`, by [the size that hides the file's end](../hiding-ends-exactly.md).
No write lands by that size: see [`hidden-end-makes-huge-file`](hidden-end-makes-huge-file.md) and [`fencing-throws-position-to-far-end`](fencing-throws-position-to-far-end.md).

## Why it is open

A fenced node's calls may fail, but `EFBIG` names the wrong cause. The kernel gives it with no request, so we cannot choose another.
Killing every program that has a file open (88d72193) would end it, by doing to all programs what the signal does to these.

**Next:** the supervisor could [hold the kernel's lock on the file](hidden-end-kills-appender.md#what-was-tried) until the size is true again. That helps only a node that is back within a call's deadline.

## The test

[`fencing-kills-appender`](../../tests/bugs/wrong/fencing-kills-appender.py) is expected to fail.
