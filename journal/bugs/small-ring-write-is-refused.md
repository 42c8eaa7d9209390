+++
status = "fixed"
+++

# A small write through an `io_uring` is taken for a piece of the one before

A model found it, in [testing the edge's rules](../testing-the-edges-rules.md). It came with [whole long writes](long-write-is-split.md): 0.6.0 passes its script.

## How it shows

One thread writes 8 KiB at a time, in order, and waits for each result. Between two calls another node writes elsewhere in the file, or only sets its times. The next call gives `EAGAIN`, every time, with `O_DIRECT` too.
Nothing races and the size does not change, so it is not [the limit on growth](racing-ring-write-is-in-doubt.md). `pwrite`, AIO, `sendfile`, `splice` and `copy_file_range` are not refused.

## The cause

This is from reading `pages/long_writes.rs`. While the lock is here, `admit_piece` notes a short piece without a look, so its `count` is `None`. Once the lock has been away, `admit_after_a_look` finds no extent for a ring's worker, and compares counts.
It takes a missing count for an equal one (`is_none_or`). So the new call is held to be a later piece, and is refused.

## The fix

A short piece at which nobody looked is taken for its call's last, if the next write's extent cannot be seen.

That left [a ring's `writev` of over 255 short segments](ring-writev-is-split.md) as it was in 0.6.0. Reading the count at every piece of a ring's worker would cover that too, but the quick path cannot tell such a worker without a look in `/proc`, which every small write would pay. It now remembers the first look at each thread, and that rule has replaced this one.

## The test

[`small-ring-write-is-refused`](../../tests/bugs/answers/small-ring-write-is-refused.py).
