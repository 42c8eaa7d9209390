+++
status = "fixed"
+++

# A crash undid a truncate, a punch or a create that had been closed

A model found it, as a tester of 0.7.0.

## How it showed

A job emptied a file, cut one, punched one or made an empty one, and its `close` gave 0. Its node crashed. Another node read the old bytes or found no file, and `fsync` there gave 0.

## The cause

`close` committed only after a write or a writeback.

## The fix

**A `close` of a handle that can write, or whose open made the file, commits whatever that file has uncommitted on the node.** It does not ask what kind of change that is, so times, modes and lists are covered too. It also waits for a punch's second half.
A truncate or an allocation by another thread than the opener's ends [the sparing of children](../closing-commits.md#a-childs-close), as a write does.

An open with `O_RDONLY | O_TRUNC`, whose effect POSIX leaves undefined, is not covered. The kernel sends its truncate without the handle.

## The cost

COST

## The test

[`closed-truncate-comes-back`](../../tests/bugs/lost/closed-truncate-comes-back.py). The tester's script had all cases on one node, where the last `close` commits for all. Each now has its own crash.
