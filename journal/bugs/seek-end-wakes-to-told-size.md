+++
status = "fixed"
+++

# `SEEK_END` on a log with one writer counted an append that had not happened

[The recorder](../promise-checks.md) found it, twice in one run and once with no fault, on a busy machine. It had not asked a log for `SEEK_END` before.

## How it showed

A `SEEK_END` gave 444, and for the next 20 ms `sendfile` on another node ended at 420. The append in between returned 80 ms later. Had it failed, the seek would have counted bytes that never were.

## The cause

The seek waited for the writer's lock, and was answered with 420. The writer took its lock back, and told its readers of 444 before it wrote. The seeker woke only then, and the kernel returns its own size, whatever the reply said.

[For a hot file](stat-shows-untold-growth.md), raises wait until the seeker has run. For others that had been left out, since the kernel may answer with no request at all.
But that needs a thread to stop within a few instructions, and this needs only a slow wake.

## The fix

Every request for a regular file's attributes through a handle now holds raises back until its thread has run. It costs an entry in a table, which the thread's next request removes.
A cached `read` sends the same request, and its file's growth [waited for it already](starved-caller-holds-up-other-nodes.md). The cost was not timed.

A seek that sends no request is still [a limit](fionread-beside-growth.md).

## The test

[`seek-end-wakes-to-told-size`](../../tests/bugs/wrong/seek-end-wakes-to-told-size.py).
