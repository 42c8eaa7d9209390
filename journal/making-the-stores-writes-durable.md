+++
topic = "store"
+++

# Making the store's writes durable

A render task waits for about four commits, each a write, a flush and a forced journal record. At the
farm's peak that is 8,000 commits a second from 96 nodes, beside 24,000 reads.

All figures are from `examples/store_load` (TLS on, 22 KiB of data in the average commit), in runs of
2 s, alternated. The alternatives were throwaway patches on 2584dd8. The machine was a 32-core VM with
ext4 *without a journal*, and its cores and disk were saturated by other work throughout (load average 65
to 350), so the generator ran at real-time priority too. Trust the ranking more than the values. Nothing
was measured on a quiet machine, or on ext4 with a journal.

## The options

| Commit latency, three runs each | p50, ms | p99, ms | Store's cores |
|---|---|---|---|
| **A write-ahead log, with files synced in the background** | 3.1, 3.2, 4.1 | 9, 14, 44 | 4.2 to 4.5 |
| The same, with checkpoints every 64 MiB and not 16 | 2.7, 2.9, 3.0 | 11, 17, 19 | 4.2 |
| Grouped `fdatasync`, at its best: the whole disk in one file | 23, 25, 33 | 39, 41, 125 | 4.3 |
| `O_DIRECT` and `O_DSYNC` for every write, on worker threads | fell behind, at 4,800 to 5,100 commits/s | | 6.7 to 7.1 |

Grouped `fdatasync` was better before exact allocation (below) was added to each sync: p50 8, 9 and 12 ms,
p99 38, 81 and 154, against the log's 2.4, 3.1 and 5.1, and 6, 12 and 80. In an earlier round at normal priority,
grouped `fdatasync` over 64 files, one after another, reached 1,500 to 4,300 commits/s, and buffered
`RWF_DSYNC` writes 4,800 to 6,700, while the log did 7,800 to 8,000. That round was very noisy: two runs
of variants of the log fell behind as well.

The log wins because a flush is one sequential write into blocks that already exist. The two checkpoint
sizes could not be told apart.

## What the log costs

Short writes are written twice. Offered 24,000 commits/s alone, it did 17,000 to 17,700, and samples of the
threads' stacks showed the checkpoint always busy and the log's writer not. Syncing four files at once gave
19,200 to 21,600, so a checkpoint now does that when it is behind. With 36,000 tile reads/s offered as well,
before that change, it did 13,100 to 14,000 commits/s (grouped `fdatasync`: 9,500). That is short of the
24,000 we want; the generator's four threads may have been part of the limit.

Streams must not be written twice, so aligned writes of 256 KiB or more go straight to the files. One client
wrote 1 GiB at 228 MiB/s through the log and 755 to 940 MiB/s past it; `fio` got 984 around the same time. Reading it
back gave 890 to 1,310 MiB/s against `fio`'s 2,387, which misses the aim of 0.8: the one thread at each end of
the connection was most of a core, in wake-ups, copies and the cipher. Beside a stream, a commit's p50 rose to
36 to 49 ms. Allowing four direct transfers at once and not eight halved that, but slowed a lone stream by 10%.

## ext4 set aside all the free space

A test of scattered writes on a 40 TiB disk once aborted the store, and was slow in the kernel. The message
was lost, so the cause of that abort is not proved. But on a 6 GiB file system, 400 scattered writes, 9 MB in
all, took 3.2 GiB from the allocator's free lists, and 20,000 left it 48 MiB: ext4 preallocates 8 MiB around each
new block of a large file, and `df` does not show it. `fallocate` is exempt, so the store now allocates what it
is about to sync, in units of 64 KiB. The 400 writes then took only the 33 MiB that they used.
`scattered_writes_tie_up_no_more_of_the_host_than_they_use` now checks it: without the fix, its 100 writes take 800 MiB.

This is not free. Isolated short writes take more room (the 20,000 took 1.6 GiB, not 0.4), and without it the
commit p99 in the table's runs was 6, 8 and 8 ms. We took that over a store that can starve its host.
