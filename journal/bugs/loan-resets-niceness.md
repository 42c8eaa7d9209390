+++
status = "fixed"
+++

# A bystander's children lost their niceness

## How it showed

A job at niceness 19 that never touched the mount got children at niceness 0.

## The cause

Every starved thread of the machine was lent real-time priority. A loan is marked so that children do not inherit it, and the kernel then clears their niceness too.

## The fix

A thread gets a loan only while it has a reason: the mount is waiting to see it run, or its kernel stack shows it in code that locks pages, mappings or
inodes. If the kernel shows no stacks, every starved thread is helped, as before, since a fencing is worse.

## The test

`tests/bugs/users/loan-resets-niceness.py`. `hangs/starved-fault-fences-node.py` and the audit's `hostile-stall` show that the loans which matter are still given.

## The cost

By reading, one read of a stack before each loan.

## What is left

A thread that has a reason for a loan, and forks within those 100 µs, still gets a child of niceness 0. A user can bring that about. Without the mark the child
would inherit real time, and the child's number is given out too late to be found when the loan ends.

## Attempts to break it

By reading, the test of a thread's stack [missed some that hold locks](idle-lookup-fences-node.md), which is fixed.

The script still showed now and then. Samples of the job's stack found two places that were taken for work on files, and that can come just before a fork:
freeing a reaped child's entries in `/proc`, and the way out of a page fault that has ended. Neither earns a loan now, and the unit test has both stacks.
