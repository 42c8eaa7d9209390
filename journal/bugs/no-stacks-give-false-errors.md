+++
status = "fixed"
+++

# Some calls gave false errors on a kernel that shows no stacks

## How it shows

If the daemon cannot read `/proc/PID/stack`, three cured bugs come back: [a `mkdir` through an `io_uring` gives `ESTALE`](mkdir-gives-estale.md),
[a removal through one, or by a 32-bit program, gives `EACCES`](unrecognised-removal-is-refused.md), and [a mapped dynamic loader gives writers `ETXTBSY`](mapped-loader-gives-etxtbsy.md).

## The cause

Those calls send the same requests as others that need different answers, and only the stack tells them apart. Reading it takes a kernel with `CONFIG_STACKTRACE`, and `CAP_SYS_ADMIN` outside any user namespace.

## What was tried

Guessing the other way would let two renames both win.

A cure for the `mkdir` was built and thrown away. Without a stack it read the caller's submission queues, and took the call for a `mkdir` if they held one and no rename.
The script's `ESTALE` went, in 3 of 3 runs. It came back in 3 of 3 when the program cleared its entry after submitting it, as it may. And by reading, a rename whose entry had been used again for a `mkdir` would have gone unchecked, which is worse than the bug.

A 32-bit program could have been known by its low stack pointer, but nothing else tells a ring or a loader.

## The fix

The node [refuses to mount](../refusing-an-unfit-machine.md) where it can read no stacks.

## The test

`no-stacks-give-false-errors` hides the stacks as before. It used to show the `mkdir` and the loader, and now requires the refusal.
The story `a_removal_through_a_ring_is_recognised_without_kernel_stacks`, which was expected to fail, is deleted with the simulator's way of hiding a stack. Each of the three bugs keeps its own test.
