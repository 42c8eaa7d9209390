+++
status = "fixed"
+++

# A write through an `io_uring` at an offset of 2^62 is appended

## How it shows

A ring's write at offset 2^62 succeeds, but its bytes land at the end of a short file. `pwrite` puts them where they belong. An independent tester of the clients found it.

## The cause

A node without a lease [hides a file's end](fencing-hides-end-at-once.md) behind a size of 2^62, so a true append can arrive with that offset.
A ring's entry [cannot be trusted](racing-ring-write-is-in-doubt.md) to say which is meant, and `place_in_doubt` takes any such write for an append.

## What was tried

Nothing was built. To believe the offset would put a true append 4 EiB into its file after a fencing, which is worse.
What is left to try is to remember which files have had their ends hidden, and to believe the offset for all others.

## The fix

A write in doubt is now done only if the file ends at its offset. One at 2^62 or beyond would be in doubt at every try, so it gives `EFBIG` and not `EAGAIN`.
By reading, so does a ring's `RWF_APPEND` that meets a hidden end.

## The test

[`far-ring-write-is-appended`](../../tests/bugs/answers/far-ring-write-is-appended.py) guards the fix.
