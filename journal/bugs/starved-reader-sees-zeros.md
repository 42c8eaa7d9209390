+++
status = "fixed"
about = "a reader that was starved for 3 s saw zeros in place of an append"
+++

# A starved reader saw zeros in place of an append

## How it showed

In the simulator, a cached read whose thread got no processor for over 3 s gave four bytes of a log and four zeros, where another program had appended.

## The cause

The kernel takes a page before it looks at the size. The daemon [waits for a file's readers](../readers-of-a-growing-file.md) before it raises the size, but gave up after 3 s.

## The fix

That limit is deleted, and a raise no longer overtakes a reader. The call that grows the file waits until the reader has run, or gives `EIO` at its deadline.

## The test

The simulator's `followers::a_reader_that_is_starved_for_seconds_sees_no_zeros_either`.

## The cost

[A starved reader holds up growth](starved-reader-holds-up-appends.md) until loans of a processor have let it run. A daemon that may not give them [has no cached readers](starved-reader-fails-appends.md).

## What is left

[A reader that the daemon does not know](unknown-reader-sees-zeros.md) is waited for too now.

## Attempts to break it

Without `CAP_SYS_NICE`, a user who could only read a log [gave other nodes `EIO`](starved-reader-fails-appends.md), which is fixed. With it, a user who kept cutting the loans short delayed an append by 2.7 s at most.
