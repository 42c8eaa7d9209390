+++
status = "open"
class = "false-errors"
issue = "**A 32-bit program's `mkdir` can give `ESTALE`** while another node moves a directory to that name. Try again."
races = ["short-pointers-mkdir-gives-estale"]
+++

# A 32-bit program's `mkdir` gives `ESTALE`

Found by an independent tester of the core.

## How it shows

One node moves a directory back and forth between two parents. On another, a 32-bit program calls `mkdir` on both names, and gets `ESTALE`, where only `EEXIST` or success is right. That breaks P19 and P37.

It showed within 40 s in 3 of 3 runs, and in 0 of 3 with the same program built for 64 bits. In a longer count it met 5 of 4,944 calls by the 32-bit table, and none of 7,420 by the 64-bit one or of 3,760 by a ring.

## The cause

By reading: `NUMBERS` in `crates/mount/src/callers/system_calls.rs` has only 64-bit numbers for `Make`, so 39 is `Other`. `system_call_past_walks` then does not look at the stack.
The lookup gets no stand-in (`names/stand_ins.rs`), and `mkdir` does not start over. A 32-bit `link`, `mknod` and `mkdirat` should do the same.

## What is left to try

Count those calls' 32-bit numbers as `Unknown`, as [was done for removals](unrecognised-removal-is-refused.md), so that `Stack::is_making` decides.

## The test

[`short-pointers-mkdir-gives-estale`](../../tests/bugs/answers/short-pointers-mkdir-gives-estale.py) is a race.
