+++
status = "fixed"
+++

# A reader is taken for a holder, and killed

## How it showed

It was found as the first rule for holders was written. Two programs of one user opened a file in the same mode and forked into the background. Only the first had taken a `flock`. The node was fenced, and both were killed.

## The cause

FUSE says through which handle a lock is taken, but not who shares that handle. `/proc` shows a descriptor's file and mode, but not its handle.

## The fix

[The kernel is asked](../finding-holders-exactly.md) whether each descriptor is of the locked description.

## The cost

Where it cannot be asked, [some readers still die](massacre-kills-former-holders.md).

## The test

[`reader-is-taken-for-holder`](../../tests/bugs/wrong/reader-is-taken-for-holder.py) fails without the fix.
