# Some calls give false errors on a kernel that shows no stacks

**This bug is open.**

## How it shows

If the daemon cannot read `/proc/PID/stack`, three cured bugs come back: [a `mkdir` through an `io_uring` gives `ESTALE`](mkdir-gives-estale.md),
[a removal through one, or by a 32-bit program, gives `EACCES`](unrecognised-removal-is-refused.md), and [a mapped dynamic loader gives writers `ETXTBSY`](mapped-loader-gives-etxtbsy.md).

## The cause

Those calls send the same requests as others that need different answers, and only the stack tells them apart. Reading it takes a kernel with `CONFIG_STACKTRACE`, and `CAP_SYS_ADMIN` outside any user namespace.

## What was tried

No cure has been built. Guessing the other way would let two renames both win. One is left to try: read the operation from the ring's entry, as is done for appends, which fails once the entry is used again.

## The test

`a_removal_through_a_ring_is_recognised_without_kernel_stacks` in `crates/sim/tests/scripts/refusals.rs` is expected to fail. The other two cases are known by reading. A story with a `mkdir` got the right answer.
