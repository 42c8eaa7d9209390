+++
status = "fixed"
+++

# A rename gave `EINVAL` while its kernel could not follow another node's move

## How it showed

One node moved a directory out of another. A program on a second node, which worked beneath the first directory, then moved the other into its working directory.
If a call there had held the kernel's lock on the old parent for 2 s, it got `EINVAL`, as for a directory that is moved into itself. An exchange got the same.

## The cause

The kernel gives that error by itself, from its own tree. [The rename waited for the tree to follow](rename-gives-einval.md), but only for 2 s.

## The fix

Its second pass waits for the moves above its names until its deadline.

## The test

[`stuck-move-gives-einval`](../../tests/bugs/wrong/stuck-move-gives-einval.py), which gets `EINVAL` without the fix.

## The cost

By reading, such a rename can wait 25 s, and then gives `EIO`.
