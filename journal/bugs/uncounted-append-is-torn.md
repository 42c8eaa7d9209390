+++
status = "fixed"
+++

# An asynchronous append whose pieces cannot be counted is torn

## How it shows

An append of over 256 small segments through an `io_uring` is torn by other nodes' appends, if its entry or its list has been used again before its first piece arrives. By reading, so is one to a file that is registered with the ring.

By reading, so is a long one through a ring with `O_DIRECT`, if [the piece that the kernel sends again](direct-ring-append-is-torn.md) begins as the call does, or cannot be counted.

By reading, a long append through `io_submit` or a ring is also torn if its thread's last one had the same length and ended early, as for a bad buffer. On a kernel without `CONFIG_TASK_IO_ACCOUNTING`, that holds for every call.

## The cause

`fuse_direct_io` marks no piece as the first or the last, so [pieces are counted](long-append-is-torn.md). That needs the call's length, which only the program's memory has,
and a sign that a call has ended, which only `write` and its like leave in `/proc`.

## What was tried

[Reading the ring's list](ring-append-of-segments-is-torn.md) and [the thread's count of writes](append-after-a-fault-is-torn.md) cured the other cases.

One way is left: to take every uncounted piece of 256 bytes or more for unfinished. Ordinary appends to a log through a registered file would then give `EAGAIN` whenever they race,
and [that error](ring-write-gives-eagain.md) was far commoner than this tear. So it was not built.

## The fix

The kernel adds a call's whole length to its thread's `write_bytes` once, before the first piece, for a ring's worker too. So two pieces belong to one call
if that count has not moved. That is a fact where the lengths were a guess, and it deleted 130 lines. It needs `CONFIG_TASK_IO_ACCOUNTING`.

By reading, one case is left, and is [listed with the ring's other doubts](racing-ring-write-is-in-doubt.md): two ring appends with `O_DIRECT` and the same bytes, while one is being cut short.

## The test

[`uncounted-append-is-torn`](../../tests/bugs/wrong/uncounted-append-is-torn.py) guards the fix.
