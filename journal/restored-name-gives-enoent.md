# A name gives `ENOENT` after another node has put it back

**This bug is open.**

## How it shows

One program looks a name up, and sends no further request. Another on its node removes the name, and finds it missing. A second node then links the same file under that name again.
The first node gives `ENOENT` for it after that `link` has returned, until the missing name has been expired. It needs no fault.

The simulator found it at b8222f7, with the `growth` seed 355220763. The script shows it at 5eb8357 too.

## The cause

This is by reading, and agrees with the seed's timeline. The first program's answer, which says that the name stands for the file, is still awaited: `forget_name` drops only answers that say that a name is missing.
When the directory's lock is recalled, each awaited answer is recorded afresh, so the old answer replaces the newer record that the name is missing.
The name [lapses](../crates/mount/src/cache/lapses.rs), and `see_past` lets a walk through if every lapsed name is still right. By the record this one is, but the kernel has it as missing.

Without the first program's lookup, the script showed nothing in 90 trials.

## What was tried

Nothing yet. The fix that is left to try is to keep a renewed answer from replacing what a newer one said that the name stands for.

## The test

[`restored-name-gives-enoent`](../tests/bugs/answers/restored-name-gives-enoent.py) is expected to fail. It shows the bug in about a third of its 30 trials.
