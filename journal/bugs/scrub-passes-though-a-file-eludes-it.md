+++
status = "fixed"
+++

# `scrub` exited with 0 though a moving file had eluded it

A model showed it, as a tester of [the new walk](scrub-misses-what-is-renamed.md).

## How it showed

Another node moved a file out of each folder just before its listing. `scrub` printed `Files: 0`, and exited with 0.

## The cause

The fifth pass ended the walk just as one that proved it complete.

## The fix

Unless two passes in a row have found every folder unchanged, `scrub` says so, and exits with 3 where it would have with 0.

## The cost

No event. A scrub of a tree whose folders never rest always ends with 3, since a folder's time does not tell a move from a create. Damage still gives 1.

## The test

[`scrub-passes-though-a-file-eludes-it`](../../tests/bugs/wrong/scrub-passes-though-a-file-eludes-it.py) fails without the fix.
