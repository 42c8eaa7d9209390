+++
status = "fixed"
+++

# A write after a hidden end made a file of 4 EiB

## How it showed

An independent tester of the promises found it, on release 0.5.0. An append on a node without a lease was placed rightly, but left the file position at 2^62. The program's next write landed there.

## The cause

The supervisor [hides a file's end](fencing-hides-end-at-once.md) behind a size of 2^62. The kernel counts the position from its own size, and no reply can correct it. The daemon took the next write's offset for the program's wish.

## The fix

No file grows to 2^62 (`check_growth`), so a write at such an offset is never right, and fails (`refuse_far_write`). A failed write leaves the position alone. The kernel gets the true size first, so the next try succeeds.
The error is `EFBIG`, unless an end has just been hidden. Then it is `EIO`, or `EAGAIN` for a ring.

## The cost

Files are limited to 4 EiB less a byte, in place of 8. A longer one from an earlier release can still be read and shortened.
An append through a handle that can also read now fails if it meets a hidden end, where it used to succeed.

## The test

[`hidden-end-makes-huge-file`](../../tests/bugs/wrong/hidden-end-makes-huge-file.py).
