+++
status = "fixed"
+++

# An append through an `io_uring` gives `EAGAIN` in a pause of 3 s

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

A file's only writer gets EAGAIN for an RWF_APPEND through an io_uring, if it sends that late in a pause of its daemon of 3 s.

No other node has ever used the file, and nobody is fenced. Nothing is written, and the same append works if it is sent again.
Right: the append only waits. P60 allows EAGAIN for a write only "at an end that another node is moving", and so does the known issue racing-ring-write-is-in-doubt.

## The cause

when the lease lapses, the supervisor hides the file's end at 2^62, and the kernel puts the next append there. A ring's entry is never
a certain intent, so `place_in_doubt` in crates/mount/src/pages/appends.rs refuses it, though only an append can be at a hidden end.

With CONTROL=1 each pause lasts for 0.5 s.

## The fix

[A mere lapse no longer hides any end](../no-lock-moves-without-proof.md), since no lock moves without proof. That file has the cost.

## The test

[`lapse-fails-ring-append`](../../tests/bugs/wrong/lapse-fails-ring-append.py) shows it on release 0.5.0.
