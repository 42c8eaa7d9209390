+++
status = "fixed"
+++

# `scrub` passed after a lazy unmount

A model found it, as a tester of 0.7.0.

## How it showed

After `umount -l`, `scrub` skipped all that was left, and exited with 0.

## The cause

It went by paths, and took each `ENOENT` for a deleted file.

## The fix

[It goes by descriptors](scrub-misses-what-is-renamed.md), which keep the mount alive. If the node ends anyway, the rest is reported as not checked.

## The cost

Nothing in a task.

## The test

[`scrub-passes-after-lazy-unmount`](../../tests/bugs/wrong/scrub-passes-after-lazy-unmount.py) fails without the fix.
