+++
status = "fixed"
about = "an `RWF_APPEND` write overwrote another node's append if its `io_uring` entry was used again"
+++

# An `RWF_APPEND` write overwrote another node's append

## How it showed

A program submitted an `RWF_APPEND` write through an `io_uring`, and at once used the entry for a write at the file's old end. The append overwrote another node's synced bytes.

## The cause

A request [does not carry the call's flags](../what-a-request-leaves-out.md), so the daemon read them from the submission queue, and believed whichever entry fitted the request.
A program may change an entry as soon as it has been submitted, so nothing there is proof. On a kernel without stacks, the daemon also believed a system call that was already over.

## The fix

An entry of a queue is never believed when it says that a write at an old end is no append. A write that stays in doubt is done only if the file ends at its offset, where both meanings agree
(`WriteAt::ExactEnd`). Otherwise it gives `EAGAIN`. Without stacks, every call counts as perhaps over.

[Telling every handle of growth](append-position-is-wrong.md) keeps an append out of doubt unless it races another node's growth.

## The test

`reused-ring-entry-overwrites-append` and `ring-append-races-growth` in `tests/bugs/lost`. Telling every handle of growth is enough for the first, but not for the second.
No kernel without stacks was at hand.

## The cost

[More writes gave `EAGAIN`](ring-write-gives-eagain.md), until that was mostly cured: any through an `io_uring` at an old end, and not just those whose entry has gone. Appends through a handle with `O_APPEND` are spared.
With no fault, `RWF_APPEND` writes through a ring to a shared log got it in 8 of 13 runs of the promise check, against none of 40 before.
By reading, it also reaches programs on several nodes that grow one file together through an `io_uring`, and on a kernel without stacks all such programs.
A host's `Append` has one more field.
