+++
status = "fixed"
+++

# `umount` reported a loss after a node had written everything back and left

## How it showed

An independent tester of [the fix for unmounting a dead mount](umount-of-dead-mount-hides-crash.md) found it, and that fix had caused it.
A node's supervisor died while it had no lease, so the node wrote everything back and left. `umount` then said that changes might be lost.

## The cause

The node's mark is reviewed each second and at a `syncfs`, and nothing reviewed it after the last commit.

## The fix

It is reviewed once more when the node has left.

## The test

[`clean-end-fails-umount`](../../tests/bugs/wrong/clean-end-fails-umount.py) failed without the fix.

## The cost

None.
