+++
status = "fixed"
+++

# An unlock after an append and a relative seek freed the wrong bytes

## How it showed

An independent tester of [the second fix for such unlocks](unlock-after-append-frees-wrong-bytes.md) found it, and that fix had left it.
A program appended beside another node, stepped back over its record with `SEEK_CUR`, and unlocked. In about half of 200 rounds, both nodes then held earlier bytes.

## The cause

Any position before the append was taken for the program's own choice. But a relative seek carries the append's error along.

## The fix

Such an unlock is let through only from the start of the file.

## The test

[`unlock-after-relative-seek-frees-wrong-bytes`](../../tests/bugs/lost/unlock-after-relative-seek-frees-wrong-bytes.py) failed without the fix.

## The cost

From any other position it is [refused](racing-append-position-is-wrong.md), even if a seek has made that right. By reading, a relative seek that happens to reach the start is still believed.
