+++
status = "fixed"
+++

# A reader that the daemon does not know sees zeros in place of an append

## How it shows

In the simulator, a cached read shows zeros in place of an append if its thread loses its processor between taking the last page and looking at the size, and the daemon does not wait for it.
That needs a thread that shares a descriptor and has sent no request through it, or that is not among the latest 64 to have done so.

## The cause

A read from the page cache sends no request, so the daemon [knew only some readers](../readers-of-a-growing-file.md#every-thread-counts).

## What was tried

[Known readers](starved-reader-sees-zeros.md) are waited for without limit.

Waiting for every thread of the machine was built, and the test then passed. But with 2,000 idle threads, a round of reading a log and appending to it took 66 ms in place of 4.
One `tail -f` would so slow a log's writers on all nodes, and any starved thread could [hold them up](starved-reader-holds-up-appends.md), whether or not its user may read the log. So it was taken out at first.
The bug itself has been seen only in the simulator, and needs a kernel that preempts its own code.

Watching all the threads of each known reader's process was built too (d1b69418), and taken out (3f7da5f2). It is not exact: it misses a descriptor that another process has inherited or been sent,
and the story's readers, which are processes of their own. It also lets one reader's idle threads slow the log's writers on every node. These are medians of 40 appends beside one reader on another node, in two runs of an unoptimised build on a busy machine:

| Idle threads in the reader's process | Known readers only | Their whole processes |
|---|---|---|
| 0 | 3.7 and 3.0 ms | 4.4 and 3.4 ms |
| 64 | 3.5 and 2.8 ms | 5.4 and 4.6 ms |
| 2,000 | 3.4 and 2.9 ms | 50 and 50 ms |

## The fix

Every thread of the machine that is awake is waited for again, and the list of known readers is gone. Files that grow together share one search.

## The cost

These are medians of 200 appends, each after a cached read of the log's end, on a crowded machine and with a build that is not fit for timing. A log with no cached reader pays nothing.

| Beside | Known readers only | Every thread |
|---|---|---|
| Only the cluster | 1.4 ms | 7.9 ms |
| 10 busy processes on 5 cores | 1.3 ms | 28 ms |
| 2,000 idle threads | 1.3 ms | 19 ms |

And any user's thread that is starved within a read of any file can now [slow such a log](starved-reader-holds-up-appends.md).

## The test

The simulator's `zeros::a_reader_that_64_others_have_followed_sees_no_zeros_in_place_of_an_append`.
