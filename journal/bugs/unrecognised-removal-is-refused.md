+++
status = "fixed"
+++

# A removal that was not recognised was refused by a new mode and an old name

## How it showed

A 32-bit program's `unlink` had found its name, and got no processor for a while. Another node removed the name, and then took write permission from the directory. The call gave `EACCES`, where only `ENOENT` or success is right.
A removal through an `io_uring` did the same. Both were seen in the simulator only.

## The cause

[Such a call was made to start over](permission-refused-wrongly.md) only if `/proc` gave the number of a 64-bit removal or a rename. The 32-bit numbers are those of other 64-bit calls, which `ESTALE` would fail, and a ring's worker has none.

## The fix

Those three numbers now count as unknown. For an unknown call, the thread's kernel stack says whether it is removing or renaming a name.

## The test

`a_removal_by_a_32_bit_program_or_a_ring_is_not_judged_by_a_new_mode_and_an_old_name` in `crates/sim/tests/scripts/refusals.rs`, which gets `EACCES` without the fix.

## The cost

By reading: such a call's stack is read once more, if the directory's mode may refuse it and one of its names may have changed.

## What is left

Nothing: [a kernel that shows no stacks](no-stacks-give-false-errors.md) is refused.
