+++
topic = "speed"
about = "hot code kept together saves 6% of a node's loop; a path with no future, and names cached at first sight, saved nothing clear"
+++

# A cheaper wake

**The problem.** On 96 nodes, their loops took 8.5 ms a task in 103 wakes. The aims were half of that, and 65 requests in place of 74. **Both were missed.**
The layout of the code saves 6% of the loops, and [TLS](records-in-shared-buffers.md) with the dispatcher 7%, each timed by itself. There are as many requests as before.

## Where a loop's time goes

One unguided profile of a9c639f7, on 12 nodes and 4 cores. One of 96 nodes at a low rate had the same shape. The kernel has 45% in all, and in a guided build a fifth of the time goes on waking others and being woken.

| | % |
|---|---|
| Sending packets; receiving them | 14; 8 |
| Replies and notifications; reading requests | 11; 5 |
| Sleeping and waking | 8 |
| Lookups; fills; a host's work | 8; 4; 5 |
| The dispatcher, deadlines and the `select!`s around them | 7 |
| Looks at callers in `/proc` | 4 |
| Setting the timer, 2.4 times a task | 0.1 |

A wake already took all sockets and requests, and a turn made one write for each peer. So there was little left to batch.

## Each change by itself

Builds ran `render` side by side on four cores of a busy machine, each on 6 nodes of its own. Figures are the loops' ms a task, one for each run, and can be compared only within a row.
Runs differ by about 3% by chance. Clusters that run the same program file are cheaper, so each variant in a row shared its file with equally many. Three runs that other work overloaded are left out.

| Change | Without | With | Kept |
|---|---|---|---|
| A guided build's hot blocks in one section, of 2 MB among 23 | 6.22, 6.57 | 6.19, 6.25 | Yes |
| That, and calls between crates with no table of addresses (e8f4d4c4) | 6.22, 6.57 | 5.99, 6.03 | Yes |
| A shorter way to the dispatcher, one write for a short reply, no second poll of a parked call, and no helper thread to tell a check from a `stat` (ab7c3935 to 3be41c7c). Not timed apart, nor from the next row | 7.31, 6.87, 7.07, 6.27 | 7.13, 6.85, 7.14, 6.01 | Yes, though 1.5% is within the noise |
| Names cached at first sight (6b01ac5a). These are lookups a task, in the first 1.5 s | 29.7 | 29.8 | No |
| Flushes, releases and checks of hot inodes answered with no future or deadline (8155aff4) | 7.41, 7.23, 7.79 | 7.22, 7.46, 7.48 | No: it says each rule twice |
| No address randomisation | 6.37, 7.14 | 6.04, 6.99 | No |
| glibc's `hugetlb=1` | 6.57, 7.11, 7.51 | 6.57, 7.20, 7.42 | No |
| Its `top_pad` at 4 MiB | The same | 6.44, 6.95, 7.52 | No |
| Both, which puts most of the heap in huge pages | The same; 5.22, 6.11, 6.37, 7.14 | 6.59, 6.43, 6.90; 4.93, 5.83, 6.07, 6.73 | No |
| All that was kept but the first two rows, with TLS and the others' changes of that hour | 9.00, 7.59 | 8.31, 7.11 | |

Huge pages for the heap seem to save 5%, which [earlier trials](a-guided-build.md) could not resolve. But in one run an idle node's processes then held 26 MiB in place of 5, so they were taken out again.

**My wrong guesses.** I expected first sight to help a cold start, which sets the p99. Presumably the library is too new: a directory that changed in the last 10 s gives short timeouts anyway.
And the machinery of futures is not what a cheap request costs. Its two wakes and three system calls are.

## Why there are no fewer requests

These were reasoned, from the job's own distributions and the kernel's checks.

| Idea | Would save | Why not |
|---|---|---|
| Renewing popular names in bulk, with a listing of our own | About 3, net | The kernel does not say which names were used, and the popularity's tail is long. Each renewal locks the directory |
| Attributes that last 6 s, and a fenced node's shared locks kept as long | 2 | Misses fall only with the logarithm of the timeout, and a writer would wait three times as long after a failure |
| Long timeouts for files that are not open, behind their directory's | 2 | An `O_PATH` descriptor passes no directory, so a frozen machine could give an old `stat` |
| A host that holds changes back while a kernel takes in a directory's mode | 2.3, for `frames` | In the output directory each local change drops the mode anyway |
| No `default_permissions` | About 14, and most looks at callers | Guards, lapses and moves all rest on each walk asking for a directory's attributes, and access lists turn the option on. The trial above has a switch for it, with which no cluster started |

Only the last could reach 65. It needs a new way to hold back a walk.
