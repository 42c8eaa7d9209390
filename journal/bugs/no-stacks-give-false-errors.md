+++
status = "open"
class = "false-errors"
issue = "**A ring's `mkdir` can give `ESTALE`, a ring's or a 32-bit removal `EACCES`, and a write to a mapped loader `ETXTBSY`** if the daemon cannot read kernel stacks. Use a kernel with `CONFIG_STACKTRACE`, and no user namespace."
races = ["no-stacks-give-false-errors"]
stories = ["refusals::a_removal_through_a_ring_is_recognised_without_kernel_stacks"]
+++

# Some calls give false errors on a kernel that shows no stacks

## How it shows

If the daemon cannot read `/proc/PID/stack`, three cured bugs come back: [a `mkdir` through an `io_uring` gives `ESTALE`](mkdir-gives-estale.md),
[a removal through one, or by a 32-bit program, gives `EACCES`](unrecognised-removal-is-refused.md), and [a mapped dynamic loader gives writers `ETXTBSY`](mapped-loader-gives-etxtbsy.md).

## The cause

Those calls send the same requests as others that need different answers, and only the stack tells them apart. Reading it takes a kernel with `CONFIG_STACKTRACE`, and `CAP_SYS_ADMIN` outside any user namespace.

## What was tried

Guessing the other way would let two renames both win.

A cure for the `mkdir` was built and thrown away. Without a stack it read the caller's submission queues, and took the call for a `mkdir` if they held one and no rename.
The script's `ESTALE` went, in 3 of 3 runs. It came back in 3 of 3 when the program cleared its entry after submitting it, as it may. And by reading, a rename whose entry had been used again for a `mkdir` would have gone unchecked, which is worse than the bug.

Two small fixes are left to try. A 32-bit program could be known by its low stack pointer, as it is for reads and writes. And the node could refuse to mount where it can read no stacks. No other is known for a ring or a loader.

## The test

[`no-stacks-give-false-errors`](../../tests/bugs/wrong/no-stacks-give-false-errors.py) shows the `mkdir` and the loader, and `a_removal_through_a_ring_is_recognised_without_kernel_stacks` in `crates/sim/tests/scripts/refusals.rs` a ring's removal. Both are expected to fail.
