# An unlock gave `ENOLCK`, and the lock stayed held

## How it showed

An independent tester of the clients found it, with no fault. A program locked a log's first bytes with `lockf`, appended while another node did too, and went back to the start.
Its unlock gave `ENOLCK` and freed nothing, so other nodes waited until it closed the file.

## The cause

A range from `SEEK_CUR` is refused while [an append may have left the position wrong](racing-append-position-is-wrong.md), and no seek reaches the daemon to clear that doubt. `lockf` always counts from there, and `place_lock` refused unlocks too.
By reading, it also dropped an unlock from `SEEK_END` if the file's size could not be had.

## The fix

In both cases an unlock now takes effect on the range that the kernel has worked out, as it already did when the caller could not be read.

## The test

[`failed-unlock-keeps-lock`](../tests/bugs/wrong/failed-unlock-keeps-lock.py) failed without the fix. The case of `SEEK_END` has no test.

## The cost

If the position really is wrong, such an unlock frees the bytes at that position, which is the one that `lseek` tells the program. Taking a lock from `SEEK_CUR` is still refused then, even after a seek.
