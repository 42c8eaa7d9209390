+++
status = "fixed"
+++

# A holder whose first thread had ended still stored over the new holder's data

## How it showed

A program had locked a file and mapped it, and its first thread had called `pthread_exit`. After a fencing, its stores replaced the next holder's synced bytes.
An independent tester of [the fix for stale mappings](lost-lock-keeps-mapping.md) found it.

## The cause

Only the first thread's `maps` were read, and those of a thread that has ended are empty.

## The fix

Mappings and descriptors are read from the first thread that shows any.

## The test

`tests/bugs/lost/ended-first-thread-keeps-mapping.py`, and `hidden-holder-goes-on.py` for descriptors.

## The cost

None. No format or protocol changed.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). [`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py) replaces `hidden-holder-goes-on`.
