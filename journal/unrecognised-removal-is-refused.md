# A removal that is not recognised is refused by a new mode and an old name

**This bug is open.**

## How it shows

A 32-bit program's `unlink` has found its name, and gets no processor for a while. Another node removes the name, and then takes write permission from the directory. The call gives `EACCES`, where only `ENOENT` or success is right.
By reading, a removal through an `io_uring` does the same.

## The cause

[Such a call is made to start over](permission-refused-wrongly.md) only if `/proc` gives the number of a 64-bit removal or a rename. The 32-bit numbers are those of other 64-bit calls, which `ESTALE` would fail.

## What was tried

Two scripts with a rename through an `io_uring`, on real mounts, got right answers. No cure has been built. One is left to try: the thread's kernel stack could say what it is doing, as it does [for `mkdir`](mkdir-gives-estale.md).

## The test

`a_removal_by_a_32_bit_program_is_not_judged_by_a_new_mode_and_an_old_name` in `crates/sim/tests/scripts/refusals.rs` is expected to fail.
