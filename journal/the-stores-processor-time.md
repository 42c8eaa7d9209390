+++
topic = "store"
+++

# The store's processor time

The render job is bound by processor time on our virtual machines, and the store took 3.5 ms or so of it for each
task. The aim was to halve that, and to shorten a forced write. We got a third off a cold start of
the job, a tenth off the peak, and a quicker commit only at the peak (d088c51).

Every figure is from a 32-core VM that other work kept at a load average of 15 to 190, so waiting times are noisy:
the same build gave a commit p99 of 6 ms in one run and 230 ms in another. "The job" is 24 nodes, offered 1,000
tasks a second for 5 s on a new volume; they did 400 to 900. Its figures are per task offered, which flatters
the runs that fell behind.

| The job, per task | Processor, ms | Context switches | Read from the host's disk, kB |
|---|---|---|---|
| Before, four runs | 3.1, 3.2, 3.5, 3.7 | 30 to 33 | 117 to 128 |
| Before, with the textures already cached by an earlier run | 2.6, 2.7 | 26, 28 | 11 |
| **After** | 2.1, 2.3 | 16, 19 | 6, 7 |

So about half of the gain is cold reads, which a long run would have spread thinner.

`store_load` has no cold reads. It ran later, when the machine was calmer, at real-time priority, with 9 tile reads and
10 commits for a task. Runs lasted 4 s; three of the old build alternated with the first three of six of the new.

| | Store's cores | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| 1,000 tasks/s, before | 2.8 to 2.9 | 1.2 to 1.4 | 2.8 to 3.3 |
| After | 2.2 to 2.5 | 1.0 to 1.4 | **3.4 to 8, and once 28** |
| 2,000 tasks/s, before | 4.2 to 4.4 | 2.3 to 3.1 | 44 to 85 |
| After | 3.7 to 4.0 | 1.5 to 2.1 | 15 to 35, and once 95 |

The tail at half load got worse, probably because fuller loops queue more. We kept the saving, since the job's own
tail is far longer than that.

## Caching what was just written

Long writes skipped the page cache, so the nodes' first reads of a new texture library all went to the disk, by way
of a worker thread each. Now a client's first sixty-fourth of the host's memory in any burst is written through the
cache, as durably as before (`burst.rs`).

Two guesses were wrong. Caching only writes under 1 MiB changed nothing (116 kB read): a node merges small files
into whole mebibytes. And a burst of 64 MiB would not have done, since one node writes the whole library.

A stream of 2 GiB ran at 828 and 831 MiB/s through the cache and 636 and 814 past it, but the store used 1.8 cores
and not 0.85. That is the price, and the reason for a limit.

## As few event loops as the load needs

Waking a thread costs about 35 µs on each side here.

| Fixed number of loops | The job: ms, two runs | Its context switches | `store_load` at 2,000 tasks/s: cores |
|---|---|---|---|
| 8 | 3.3, 3.0 | 32, 28 | 4.8, 4.2 |
| 5 | | | 4.1 |
| 4 | 3.0, 2.7 | 27, 28 | 4.0 |
| 2 | 2.6, 2.4 | 22, 21 | |

Two loops cannot carry the peak, so the number now follows the load (`loops.rs`), and a connection moves when it has
no request open. At 1,000 tasks/s `store_load` settled on three or four loops and 2.3 to 2.5 cores, against 3.2 on
eight. At 2,000 it used five to eight, and **gained nothing**: 4.2 cores either way.

## Small things, none measured alone

- A forced write lets its loop's other ready tasks run before it wakes the log's writer, so that the two or three
  writes of one commit are less often split between batches.
- Checkpoints come every 48 MiB and not 16. One syncs all 64 files whatever they hold, and at 1,500 tasks/s the
  thread never rested: 740 device flushes a second, beside the log's 2,050. Its share of the store's samples went from
  7% to 4.6%, in profiles of different loads; in three pairs of runs at each rate, neither total nor latency could be told apart.
- The files are opened with `O_NOATIME`.

## What is left

At 1,500 tasks/s on five loops: sending replies 28% (a quarter of that is waking the node), user space 30% (flat:
cipher 5, copies 4, `malloc` 4), reading the page cache 12%, writing it 11%, receiving 5%, the log's writer 5%,
checkpoints 5%, and `epoll` 3%. No one change would take much of that.

A batch of the log took 480 µs under that load: 150 to write, 140 to flush, 120 of processor, and 55 on average for
the log's *inode*. ext4 without a journal writes the inode's block in `fdatasync` whenever it is dirty, and it was for
43 to 64% of batches. The log's own timestamp can explain 250 a second; we take the rest to be its neighbours in that
block. A forced write waits for a batch and a half.

Huge pages for the heap (`glibc.malloc.hugetlb=1`) made no difference that three pairs of runs could show. These were
reasoned about and not tried:

- **io_uring or AIO from a loop.** The disk has no FUA, so the kernel would finish each write on a worker thread of
  normal priority: the same number of wakes, and one of them behind every busy node.
- **Two log writers.** They would halve the wait for a batch to start, but their flushes would queue for each other,
  and there would be more batches to pay for.
- **Writing mid-sized writes once.** In place they need an allocation and a sync of their own, which is the option
  that fell behind in `making-the-stores-writes-durable.md`.
- **Flushing by way of a clean file**, to avoid the inode. No file system promises that this covers another file.

## A bug that this brought in

A review found that long writes through the cache shared one descriptor for each file. Linux reports a failed
writeback once for each descriptor, so one writer could collect another's error, and the other be told that
its write was durable. They now take turns. This was found by reading. The test came later, with a host disk
that fails: a loop device over holes in a full tmpfs. Without the fix, 224 of its 800 lost writes were confirmed. The review also found that the test mode used only the direct route; it now uses both.
