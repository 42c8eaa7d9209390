+++
status = "fixed"
+++

# A rename gave `EINVAL` just after another node had moved a directory

## How it showed

Seed 30353 of `moves`, at bf39d23. One node moved a directory out of another. After that had returned, a program on a second node, which worked beneath the first directory,
moved the other into its working directory. It got `EINVAL`, as for a directory that is moved into itself.

## The cause

The kernel gives that error by itself, from its own tree, which had not yet followed the move. Walks wait for a move only at its old and new parents, and this one passed through neither.

## The fix

A rename's lookup now checks whether a directory that is still to be moved lies between the rename's two names in the kernel's tree. If so the call starts over,
and its second pass waits for the moves before it takes any lock. That covers the `ENOTEMPTY` for a target that seems to enclose the source as well.

## The test

`a_directory_can_be_moved_into_one_that_has_just_left_it` in `crates/sim/tests/scripts/refusals.rs`, which gets `EINVAL` without the fix.

## The cost

By reading, each lookup goes through the moves that are under way on its node. There are usually none.

## What is left

A kernel that cannot follow the move for 2 s [needed another fix](stuck-move-gives-einval.md). [The error can still come](cached-source-gives-einval.md) if the source's name was cached and the target is a directory.

## Attempts to break it

Programs on three nodes moved three directories into each other at random, in two runs of 14 fencings each. No directory was lost to a loop, and the nodes that were compared agreed on the tree.
