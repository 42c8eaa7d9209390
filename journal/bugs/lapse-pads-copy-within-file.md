+++
status = "open"
class = "false-errors"
issue = "**In a pause of 3 s, `copy_file_range` within a file gives `EIO` or `EINVAL`.** This is left only where all nodes share one machine and have no fence agent, as under `glockworks up`."
scripts = ["lapse-pads-copy-within-file"]
+++

# In a pause of 3 s, `copy_file_range` within a file pads the copy with zeros

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

A `copy_file_range` within one file, on a node whose lease has lapsed for a moment, copies more than the file had, or gives EINVAL.

The daemon is paused for 3 s, and nobody is fenced. A program asks for up to 20,000 bytes of a file of 5,000, to be put at 30,000 in that file.
It is told that 20,000 were copied, and the file ends in 15,000 zeros. If they are to be put at 5,000, the call gives EINVAL.
Right: 5,000 bytes are copied both times, as with no pause (P19, P45). A copy to another file is right.

## The cause

By reading: `hide` in crates/mount/src/supervisor/ends.rs raises the kernel's size to 2^62. `copy_file_range` never asks for the size,
and cuts its length down by the kernel's (`generic_copy_file_checks`). So it runs on into what it has itself added, or finds an overlap.

With CONTROL=1 the pause lasts for 0.6 s.

## What was tried

[Such a copy now fails](fencing-throws-position-to-far-end.md), and is not padded. The script counts that error as the bug.

## How far the cure has got

[It is cured](../no-lock-moves-without-proof.md) on every farm that has a fence agent, or several machines. The same cure for `glockworks up` is built, but not yet turned on.

## The test

[`lapse-pads-copy-within-file`](../../tests/bugs/wrong/lapse-pads-copy-within-file.py) is expected to fail.
