+++
status = "open"
class = "hangs"
issue = "**A thread's first call can outlast 30 s** if over eight nodes share its machine, and it queues in the kernel behind two slow calls in turn. Run fewer nodes on a machine."
scripts = ["stranger-is-overtaken-in-a-crowd"]
+++

# A thread's first call can outlast 30 s on a crowded machine

## The cause

On a crowded machine a census covers [only the threads that have sent a request](../searching-only-our-own-callers.md). So no call is failed for one that has sent none, and [an earlier bug](new-program-is-overtaken.md) is back there.

## What was tried

A census of all threads fed the collapse of such machines, and failed calls for other mounts' threads.

## The test

`stranger-is-overtaken-in-a-crowd`, by a second reader. Its rename takes 40 s.
