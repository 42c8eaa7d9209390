+++
status = "fixed"
+++

# An unlock gave `ENOLCK`, and the lock stayed held

## How it showed

An independent tester of the clients found it, with no fault. A program locked a log's first bytes with `lockf`, appended while another node did too, and went back to the start.
Its unlock gave `ENOLCK` and freed nothing, so other nodes waited until it closed the file.

## The cause

A range from `SEEK_CUR` is refused while [an append may have left the position wrong](racing-append-position-is-wrong.md), and no seek reaches the daemon to clear that doubt. `lockf` always counts from there, and `place_lock` refused unlocks too.
By reading, it also dropped an unlock from `SEEK_END` if the file's size could not be had.

## The fix

An unlock from `SEEK_CUR` now takes effect if the program has gone back to the file's start. At first every unlock did, which [gave a range two holders](unlock-after-append-frees-wrong-bytes.md).

## The test

[`failed-unlock-keeps-lock`](../../tests/bugs/wrong/failed-unlock-keeps-lock.py) failed without the fix.

## The cost

None. Unlocks from any other position, right or wrong, and all locks from `SEEK_CUR`, are [still refused](racing-append-position-is-wrong.md). So is an unlock from `SEEK_END` without a size.
