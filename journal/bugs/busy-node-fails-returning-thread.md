+++
status = "fixed"
+++

# A busy file's calls failed for a thread that was waiting elsewhere

## How it showed

With no fault, and the disk 10 ms away, two programs wrote and synced one file. Another thread of their user's asked about that file, and then slept uninterruptibly for 29 s on something else. The two writers got `EIO` over 14,000 times.

## The cause

[The cure for long queues of short waits](short-waits-make-long-queue.md) took any inode with an unbroken run of requests to have such a queue. The sleeper then looked like an overdue call in it, and all that might be ahead of it was failed.

## The fix

Short waits keep a call queued for long only if many others are ahead of it, and those reach the daemon first. So short waits now count only while calls that a census had found blocked have kept arriving for 5 s (`session::jams`).

## The test

[`busy-node-fails-returning-thread`](../../tests/bugs/wrong/busy-node-fails-returning-thread.py), and a unit test.

## The cost

None is known.

## What is left

By reading: beside a real queue of about 2 s or more, such a sleeper [is still taken to be in it](early-eio-in-outage.md).
