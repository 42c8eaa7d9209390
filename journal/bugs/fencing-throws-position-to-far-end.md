+++
status = "fixed"
+++

# Calls on a node that is being fenced go by a size of 4 EiB

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

An append that is made while its node is fenced leaves the file position at 2^62. The program's next write makes a file of 4 EiB.

The daemon is paused until it has been fenced, and then joins again. A `copy_file_range` within a file is padded with zeros too.
Right: each call fails, or does what it would on a local disk (P19, P46). A cure that spares only a mere lapse leaves this.

## The cause

`hide` in crates/supervisor/src/ends.rs raises the kernel's size to 2^62, and the kernel counts from there.
`place_write` in crates/mount/src/pages/appends.rs lets that append succeed.

With CONTROL=1 the pause lasts for 0.6 s.

## The fix

[A write at a hidden end fails](hidden-end-makes-huge-file.md), so the position stays right. For 25 s after an end was hidden, so does a write whose thread is in a `copy_file_range` from the same file.

The cost is a look at each writer in that time, and [`EIO` for such a copy](fenced-node-fails-appends.md) even if it met the true size. Breaking every writable handle of those files was the other way, but it kills their mappers.

## The test

[`fencing-throws-position-to-far-end`](../../tests/bugs/wrong/fencing-throws-position-to-far-end.py) shows it on release 0.5.0.
