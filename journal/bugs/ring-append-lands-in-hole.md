+++
status = "fixed"
+++

# An `RWF_APPEND` write landed in a hole at an old end

## How it showed

Another node had made a file longer with a truncate. An `RWF_APPEND` write whose `io_uring` entry had been cleared landed at the old end, in the hole.

## The cause

When the daemon [could not see a write's flags](../what-a-request-leaves-out.md), it wrote at the kernel's offset, provided that only holes lay there.

## The fix

That rule is deleted, with its search for data. A write in doubt is done [only if the file ends at its offset](reused-ring-entry-overwrites-append.md).

## The test

`tests/bugs/lost/ring-append-lands-in-hole.py`. It now passes because the kernel [has the new size](append-position-is-wrong.md), so it does not reach the new rule. `ring-append-races-growth` does, over data.

## The cost

A write that was meant for the hole [gives `EAGAIN`](racing-ring-write-is-in-doubt.md) once, if it races the truncate.
