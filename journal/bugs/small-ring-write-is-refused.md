+++
status = "open"
class = "false-errors"
issue = "**A small write through an `io_uring` gives `EAGAIN`** if it starts where the thread's last one ended, and another node has changed the file since. Nothing is written. Try it again, or use `pwrite`."
scripts = ["small-ring-write-is-refused"]
+++

# A small write through an `io_uring` is taken for a piece of the one before

A model found it, in [testing the edge's rules](../testing-the-edges-rules.md). It came with [whole long writes](long-write-is-split.md): 0.6.0 passes its script.

## How it shows

One thread writes 8 KiB at a time, in order, and waits for each result. Between two calls another node writes elsewhere in the file, or only sets its times. The next call gives `EAGAIN`, every time, with `O_DIRECT` too.
Nothing races and the size does not change, so it is not [the limit on growth](racing-ring-write-is-in-doubt.md). `pwrite`, AIO, `sendfile`, `splice` and `copy_file_range` are not refused.

## The cause

This is from reading `pages/long_writes.rs`. While the lock is here, `admit_piece` notes a short piece without a look, so its `count` is `None`. Once the lock has been away, `admit_after_a_look` finds no extent for a ring's worker, and compares counts.
It takes a missing count for an equal one (`is_none_or`). So the new call is held to be a later piece, and is refused.

## The fix that I would make

Take the quick path only where a later look can give the extent. For a ring's worker, read the count at every piece that may go on, so that there are always two to compare. That costs a read in `/proc` for each such write.

It is simpler to take a short piece that has no count as finished. But a ring's `writev` of over 255 short segments could then be split in silence. Neither was built.

## The test

[`small-ring-write-is-refused`](../../tests/bugs/answers/small-ring-write-is-refused.py).
