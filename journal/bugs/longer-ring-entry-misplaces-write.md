+++
status = "fixed"
+++

# A longer entry of an `io_uring` was believed for a shorter write

## How it showed

A write of 512 zeros at the end of a file raced another node's append, and its entry was filled in again with an append of 8,192 zeros. The write was appended.

A program also queued more appends than its ring had entries, of several lengths and from one buffer, through a handle with `O_APPEND`. Three of 776 gave `EAGAIN`.

## The cause

[Believing an entry that has the request's bytes](ring-write-gives-eagain.md) brought both about. Any longer entry that began with those bytes counted, since the request might be its first piece.
Its length was then taken for the call's, and so the next append for a later piece.

## The fix

The kernel ends a piece early only after 256 pages or segments. So an entry counts only if the request reaches its end, or takes that many of its pages.

## The test

`tests/bugs/wrong/longer-ring-entry-misplaces-write.py`. The queued appends gave no error in 750.

## The cost

An `RWF_APPEND` write whose own entry has gone can no longer pass on the strength of a longer one. With four queued in a ring of two, 51 of 200 racing appends gave `EAGAIN`, against 22 of 300.

## What is left

[An entry of the same length](racing-ring-write-is-in-doubt.md) is still believed.
