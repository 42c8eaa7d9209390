+++
status = "fixed"
+++

# A call outlasted 30 s in a long queue of short waits

## How it showed

With the store 0.15 s away, 250 programs each removed a directory from one folder, and 103 had ended after 31 s. In the simulator, `queues` 71232 and 1788 were the same, with a write and a truncate.

## The cause

A frozen thread looked like a queued one, so an age was [limited to 11 s](own-thread-taken-for-overdue-call.md) unless requests took over a second each. Nobody in a queue of shorter waits ever ran out of time.
If no request took 100 ms, ages were not followed at all.

## The fix

- The census reads the `wchan` of each blocked thread, and leaves out one that is frozen, is the parent of a `vfork`, or waits for NFS.
- So the limit can give way to any run of waits without a gap of a second, however short each is. Ages are followed once such a run has lasted for 2 s.
- If requests about one inode have followed each other for 11 s, it is treated like [a jam](../outages-and-jams.md) for those requests. A call is still failed only for its own user's.
- Short waits count in those two ways only while calls keep coming out of the kernel's queues.

## The test

[`long-queue-outlasts-deadline`](../../tests/bugs/stuck/long-queue-outlasts-deadline.py), and `crates/sim/tests/scripts/long_queues.rs`, which also has 2,000 calls of under 100 ms.

## The cost

Calls at the end of such a queue now get `EIO` at 25 s, where they used to succeed late. By reading: a node on which some request is always waiting takes a census every 3 s.
And beside a real queue, a thread that asks us something and then sleeps uninterruptibly for 25 s, in a place that we do not know, [can lose its next call](early-eio-in-outage.md).

## Attempts to break it

At first a file that was merely busy counted as having a long queue, and [its calls failed with no fault](busy-node-fails-returning-thread.md). That is cured.
The script passed seven times of seven, side by side with others. Its longest call took from 24.8 to 27.2 s.
