+++
status = "fixed"
+++

# An unlock after an append freed the wrong bytes, and two nodes held one range

## How it showed

An independent tester of [the fix for a refused unlock](failed-unlock-keeps-lock.md) found it, and that fix had caused it.
A program locked a log, appended beside another node, and unlocked what followed its record. The other node was then granted a lock on the record, in 60 of 99 tries.

## The cause

The fix let every unlock through, at the kernel's position. After [a racing append](racing-append-position-is-wrong.md) that position is too low.

## The fix

After such an append, an unlock from `SEEK_CUR` is let through only from the file's start. At first any place before the append would do, which [was still wrong](unlock-after-relative-seek-frees-wrong-bytes.md).
Any other gives `ENOLCK` again, and so does one from `SEEK_END` when the size cannot be had.

## The test

[`unlock-after-append-frees-wrong-bytes`](../../tests/bugs/lost/unlock-after-append-frees-wrong-bytes.py) failed without the fix.

## The cost

Such a refused unlock frees nothing, as before. That is listed with [the wrong position](racing-append-position-is-wrong.md).
