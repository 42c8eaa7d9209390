+++
status = "open"
class = "false-errors"
issue = "**An `RWF_APPEND` write through an `io_uring` can give `EFBIG`** just after its node has stood still or been without its lease. Try it again, or open the file with `O_APPEND`."
no_test_yet = "The outside recorder met it once, and no script has been written."
+++

# A ring's append to a short file gives `EFBIG`

## How it shows

[The outside recorder](../promise-checks.md#at-6bec3afe) met it once (seed 29377598). A node had been paused for 2 s, and was not fenced for that. A ring's append of 24 bytes began 20 ms after it woke, and gave `EFBIG`.

## The cause

By reading, the append met [a hidden end](fencing-hides-end-at-once.md), and so came with an offset of 2^62. [The cure for writes at that offset](far-ring-write-is-appended.md) refuses those for good, and foresaw this.
But a program will not try again after `EFBIG`, as it would after `EAGAIN`.

## What was tried

Nothing. The node could give `EAGAIN` for a file whose end it has lately hidden.
