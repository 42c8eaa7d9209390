+++
status = "fixed"
+++

# A dead descriptor, or an `O_PATH` one, was taken for a lost lock

## How it showed

An independent tester of [the second design for lost locks](lost-lock-stops-new-holder.md) found it, and the fix for lost locks had caused it.
A program kept a descriptor from before its node's daemon was restarted. Later another program of its user lost a lock on that file, and all of the first one's changes gave `EIO`.

## The cause

A descriptor on a mount that the process's table did not list was taken to be ours, and the dead mount has the same inode numbers. No handle explained it, or an `O_PATH` descriptor either.

## The fix

The kernel is asked for the device behind such a descriptor, and `O_PATH` descriptors are left out.

## The test

[`dead-descriptor-is-taken-for-lost-lock`](../../tests/bugs/wrong/dead-descriptor-is-taken-for-lost-lock.py) failed without the fix.

## The cost

One more call, on a worker, for [each descriptor](jailed-holder-escapes-lost-lock.md) on a mount that is not listed.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The script also fails if its innocent program is killed.
