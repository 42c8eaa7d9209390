+++
status = "fixed"
+++

# A write through an `io_uring` at 2^62 gives `EFBIG`

It was listed because `pwrite` succeeded at that offset, where [a ring's write was refused](far-ring-write-is-appended.md).

Since 0.6.0 [no file grows to 2^62](hidden-end-makes-huge-file.md), so `pwrite` gives `EFBIG` too, and that is the right answer. An attempt to write this bug's test found that out.
[`far-ring-write-is-appended`](../../tests/bugs/answers/far-ring-write-is-appended.py) makes both calls, and prints their answers.
