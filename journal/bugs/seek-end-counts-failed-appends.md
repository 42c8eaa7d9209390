+++
status = "fixed"
+++

# `SEEK_END` could count a failed append

It came with [telling readers first](../telling-readers-first.md), and was in no release. It was [found by reading](../checking-told-sizes.md).

## The cause

`SEEK_END` returns the kernel's size, so the node asks whether that has come true. After the fourth size in a row that had not, it answered anyway.
Nor did it ask if the file had turned hot since its attributes were read.

## The fix

A size that [may only have been told](position-counts-failed-append.md#the-fix) is never returned. The seek goes on until it has a true one, or gives `EIO` at its deadline.
To fail every call after four rounds would have been simpler. But a `read` sends the same request, and this node's own writes can keep the kernel's size too great for as long as they go on.

A host that left cleanly within 100 ms of a failed proposal did not take its size back. It now waits up to 4 s for that.

## The tests

`pages::a_seek_to_the_end_counts_no_growth_that_fails_however_often` runs a real mount over a file system in memory, whose growth fails ten times.
`proposals::a_host_takes_a_failed_size_back_before_it_leaves` is in the simulator. Each fails without its fix.
