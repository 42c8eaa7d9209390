+++
status = "fixed"
+++

# `linkat` still gave `ESTALE` after a fencing, through `O_PATH` or into a removed directory

## How it showed

An independent tester of [a fix](fenced-link-gives-estale.md) found it. A node held a file with `O_PATH`, and a directory, which another node removed while it was fenced. A link of the one, or into the other, gave `ESTALE` each time.

## The cause

That fix asked whether the file was open, and the kernel sends no open for `O_PATH`. Other calls give `ENOENT` when they meet the same dead inode twice. Links were left out of that rule, since they name two inodes.

## The fix

A stale link finds out which of its two inodes has gone, and the rules for other calls are applied to that one.

## The test

[`fenced-path-link-gives-estale`](../../tests/bugs/wrong/fenced-path-link-gives-estale.py) failed without the fix.

## The cost

Up to two more looks at an inode, for a link that has failed already. No format or protocol has changed.
