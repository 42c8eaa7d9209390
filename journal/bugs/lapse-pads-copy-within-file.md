+++
status = "fixed"
+++

# In a pause of 3 s, `copy_file_range` within a file pads the copy with zeros

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

A `copy_file_range` within one file, on a node whose lease has lapsed for a moment, copies more than the file had, or gives EINVAL.

The daemon is paused for 3 s, and nobody is fenced. A program asks for up to 20,000 bytes of a file of 5,000, to be put at 30,000 in that file.
It is told that 20,000 were copied, and the file ends in 15,000 zeros. If they are to be put at 5,000, the call gives EINVAL.
Right: 5,000 bytes are copied both times, as with no pause (P19, P45). A copy to another file is right.

## The cause

`hide` in crates/supervisor/src/ends.rs raises the kernel's size to 2^62. `copy_file_range` never asks for the size,
and cuts its length down by the kernel's (`generic_copy_file_checks`). So it runs on into what it has itself added, or finds an overlap.

With CONTROL=1 the pause lasts for 0.6 s.

## The fix

[A mere lapse no longer hides any end](../no-lock-moves-without-proof.md), since no lock moves without proof. That file has the cost.

## The test

[`lapse-pads-copy-within-file`](../../tests/bugs/wrong/lapse-pads-copy-within-file.py) shows it on release 0.5.0.
