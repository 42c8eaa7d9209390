# Both the old and the new owner are refused

**This bug is open.**

## How it shows

Both the old and the new owner are refused during a `chown`, and the new one just after a fencing. Try again.

## The cause

Each kernel knows one owner, and refuses the other without asking. Two kernels cannot be changed at once.

The background is in [Late replies and old modes](late-replies-and-old-modes.md).

## What was tried

No cure is known while the kernel checks modes.

## The test

[`chown-refuses-both-owners`](../tests/bugs/wrong/chown-refuses-both-owners.py) is expected to fail.
