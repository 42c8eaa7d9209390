+++
topic = "speed"
about = "the main job at full size beside its limit: phases, the long tail, computing and waiting, and why the last were last"
+++

# Where the time goes

Make this table before choosing what to speed up, and after each big change. It is the peak: 96 nodes and 4,000 processes are offered 2,000 tasks a second for 20 s, with cold caches.

```sh
make guide build
scripts/isolated scripts/where-time-goes peak target/release/glockworks LOAD
```

`LOAD` is `target/release/glockworks` again, for `bench render`, or the outside load of [the other timings](../docs/performance.md#how-it-was-measured). [The script](../scripts/where-time-goes) says what such a program must do.

## The limit

The *floor* is the same load on 96 FUSE mounts that answer at once from shared memory, with no lock, network or disk. It ran in turn with Glockworks.
To its latency the limit adds two flushes, for a task's `msync` and its `fsync`. A batch of the store's log took 1.3 ms. The limit leaves out the network and the cipher, so it is too low.

| | The floor, three runs | The limit |
|---|---|---|
| A typical task, ms | 7.4, 3.7, 3.5 | 3.7 + 2.6 = **6.3** |
| p99, ms | 26, 15, 11 | 15 + 2.6 = **18** |
| Processor, ms a task | 4.5, 2.7, 2.5 | **2.7**, so 32 cores could do 11,900 a second |
| Written, MB/s | | **210**: 101 KiB a task, once |

## On one machine, at 67e14388

All ran on one virtual machine of 32 AMD EPYC cores, in a guided build. Three runs are given in order, and a single figure is the third run's. Every answer was right.

**The processors are full, and a late task costs ten times the limit, so the backlog never clears.** There is no long tail of nodes: all are late together.

| | Measured | The limit |
|---|---|---|
| Tasks a second | 1,047, 1,197, 1,239 | 2,000 |
| Tasks never begun, of 40,000 | 13,875, 10,767, 10,272 | 0 |
| A typical task, ms | 5,064, 4,474, 4,028 | 6.3 |
| p99 of those begun, ms | 15,482, 13,929, 13,688 | 18 |
| Processor, ms a task | 27.6, 26.5, 25.2 | 2.7 |
| Half of the nodes had finished, s | 22.86, 21.98, 21.86 | 20 |
| 90% had | 22.90, 22.09, 21.92 | 20 |
| The last had | 22.94, 22.17, 21.97 | 20.02 |

Every node is in all phases until its end, so the phases have no finishing times of their own.

| Phase, ms | Typical | p99 | Mean | Mean in the slowest 1% of tasks | The floor: typical, p99 |
|---|---|---|---|---|---|
| Behind the process's earlier tasks | 1,633 | 11,118 | 2,501 | 12,088 | 0.1, 0.2 |
| Search for shaders | 44 | 582 | 85 | 55 | 0.2, 1.6 |
| Read textures | 226 | 993 | 272 | 149 | 1.2, 3.6 |
| Write the tile | 492 | 2,184 | 630 | 839 | 0.9, 2.4 |
| Publish | 533 | 3,337 | 788 | 544 | 0.5, 3.5 |
| Append to two logs | 224 | 2,129 | 452 | 1,145 | 0.3, 1.0 |
| Review, one task in ten | 339 | 1,883 | 48 | 17 | 0.5, 2.8 |

| In the 20 s | Shares | From |
|---|---|---|
| The 32 cores | Kernel 51%, user code 36%, network interrupts 9%, waiting for the disk 2%, idle 2% | `/proc/stat` |
| A task's 25.2 ms of processor | Nodes' loops 16.0, their other threads 1.5, the store 3.1, masters 0.5, the load 2.8 | `schedstat` |
| A node's loop | Running 21%, queued for a core 28%, asleep 51% | `schedstat` |
| A task that has begun, 2,275 ms | Running 0.1%, queued for a core 35%, asleep 65% | `schedstat` |
| Asleep, for what | The kernel's lock on a log 30%, on a directory 26%, the node's answer 30%, a page 12% | Samples of `wchan` |
| What nodes wait for, for each task | 49 calls to hosts of 12 ms, 52 locks of 12 ms, 21 reads of 1.2 ms, 8 writes of 4.3 ms. Some overlap | Metrics |
| The store's disk | Busy 84%, writing 476 MB/s. The store serves 824 MB/s of reads from memory | `diskstats`, metrics |

**Why the last were last.** The last tenth of the nodes did as many tasks as the rest, on loops as busy, and ended 0.06 s after the 90%. The tenth with the worst p99 host twice as many calls as the mean.
The busiest host's loop ran 46% of the time, so no one thread is the limit.

**What to change.** The machines are busy, so each needs less to do. A task here makes 112 FUSE requests, 49 calls to hosts and 51 requests for locks. [When the peak was carried](the-peak-after-the-redesign.md#where-the-time-goes) those were 74, 15 and 17.
The backlog starts at once: the typical task of the first 2 s already takes 2.4 s.

## On one machine, at 1c5c7aaf

A tile's `msync` now calls no other node, and shared names keep their long timeouts. This is another such machine, whose host took 15, 14 and 6% of its cores. Every answer was right.

**A task is much cheaper, and the peak is still not carried. The tasks now queue to append to a log, while a seventh of the cores have nothing to run.**

| | Measured | The limit |
|---|---|---|
| Tasks a second | 1,250, 1,348, 1,748 | 2,000 |
| Tasks never begun | 9,887, 7,722, 930 | 0 |
| A typical task, ms | 4,076, 3,258, 413 | 6.3 |
| p99 of those begun, ms | 12,963, 11,480, 3,509 | 18 |
| Processor, ms a task | 18.3, 17.6, 14.6 | 2.7 |
| Half, 90% and the last of the nodes had finished, s | 21.45, 21.52, 21.55 | 20, 20, 20.02 |

| Phase, ms | Typical | p99 | Mean | Mean in the slowest 1% | Mean in the other two runs |
|---|---|---|---|---|---|
| Behind the process's earlier tasks | 1.6 | 2,156 | 142 | 2,468 | 2,520, 1,978 |
| Search for shaders | 0.2 | 66 | 6 | 6 | 16, 14 |
| Read textures | 25 | 193 | 38 | 23 | 71, 84 |
| Write the tile | 102 | 566 | 127 | 174 | 228, 235 |
| Publish | 37 | 199 | 48 | 56 | 69, 81 |
| **Append to two logs** | 139 | 1,877 | **335** | **1,243** | **1,825, 1,531** |
| Review, one task in ten | 84 | 281 | 10 | 7 | 14, 15 |

| In the 20 s | Shares |
|---|---|
| The 32 cores | Kernel 40%, user code 31%, network interrupts 7%, waiting for the disk 12%, stolen 6%, idle 3% |
| A task's 14.6 ms of processor | Nodes' loops 9.3, their other threads 0.5, the store 2.1, masters 0.4, the load 2.4 |
| A node's loop | Running 17%, queued for a core 19% |
| A task that has begun, 565 ms | Running 0.4%, queued for a core 15%, asleep 85% |
| Asleep, for what | The kernel's lock on a log 47% (84 and 81% in the other runs), the node's answer 33%, a page 17% |
| What nodes wait for, for each task | 17.5 calls to hosts of 14 ms, 22 locks of 3.9 ms, 11.6 reads of 1.0 ms, 4.6 writes of 7.8 ms |
| The store's disk | Busy 82%, writing 510 MB/s. A batch of its log takes 2.4 ms, and a commit 6.8 |

**Why the last were last.** Again none stands out: the last tenth had as many tasks, and loops no busier. The busiest host's loop ran 48% of the time.

**What to change.** They mostly wait, so it is how they coordinate. A node's kernel lets one write at a time into a file, and each node must append to the shared log 21 times a second.
So an append may take 48 ms at most. At 1,300 tasks a second, with that lock always wanted, each took about 70.

## On one machine, at 3c477430

A group of appends now takes two commits, a few nodes do most of the hosting, and cached lookups take a shorter path. This machine's host took 14, 2 and 6% of its cores, and the rate followed that.
Every answer was right. Single figures are the second run's, which was the best.

**The peak is carried only on a quiet host, and then with a p99 of 165 times the limit. Tasks still queue for a log, and the busiest host's one thread is now nearly full.**
The three runs overlap those of 1c5c7aaf, so they prove no gain.

| | Measured | The limit |
|---|---|---|
| Tasks a second | 1,328, 1,971, 1,664 | 2,000 |
| Tasks never begun | 8,537, 0, 3,004 | 0 |
| A typical task, ms | 2,753, 434, 895 | 6.3 |
| p99 of those begun, ms | 10,822, 2,966, 5,760 | 18 |
| Processor, ms a task | 17.6, 13.3, 15.0 | 2.7 |
| Half, 90% and the last of the nodes had finished, s | 20.13, 20.16, 20.23 | 20, 20, 20.02 |

| Phase, ms | Typical | p99 | Mean | Mean in the slowest 1% | Mean in the other two runs |
|---|---|---|---|---|---|
| Behind the process's earlier tasks | 1.1 | 1,985 | 138 | 2,606 | 1,469, 338 |
| Search for shaders | 0.2 | 90 | 6 | 7 | 9, 5 |
| Read textures | 22 | 260 | 41 | 65 | 63, 39 |
| Write the tile | 110 | 703 | 139 | 210 | 311, 199 |
| Publish | 27 | 263 | 43 | 61 | 78, 48 |
| **Append to two logs** | 155 | 1,020 | **241** | **719** | **1,333, 674** |
| Review, one task in ten | 109 | 356 | 12 | 16 | 18, 15 |

| In the 20 s | Shares |
|---|---|
| The 32 cores | Kernel 43%, user code 32%, network interrupts 7%, waiting for the disk 14%, stolen 2%, idle 2% |
| A task's 13.3 ms of processor | Nodes' loops 8.2, their other threads 0.5, the store 1.8, masters 0.3, the load 2.3 |
| A node's loop | Running 17%, queued for a core 18%. **The busiest ran 78%** (61 and 72% in the other runs), for 11,948 calls a second |
| A task that has begun, 482 ms | Running 0.5%, queued for a core 17%, asleep 83% |
| Asleep, for what | The kernel's lock on a log 43% (72 and 62%), the node's answer 34%, a page 19% |
| What nodes wait for, for each task | 16.6 calls to hosts of 14 ms, 21 locks of 5.1 ms, 11.3 reads of 0.9 ms, 2.2 writes of 5.4 ms |
| The store's disk | Busy 82%, writing 558 MB/s. A batch of its log takes 1.7 ms, and a commit 4.7 |

**Why the last were last.** The last tenth hosted six times as many calls as the mean, and three times in the other runs. The tenth with the worst p99 were queued for a core more than the rest: 23% of the time.

**What stands in the way**

- **Processor time.** The peak needs 26.6 of the 32 cores, so the backlog of the cold start took the whole run to drain: the typical task fell from 945 ms to 192.
- **One append at a time** from each node to the shared log, each behind a busy host and its commits.
- **The store's disk,** which writes 2.7 times the job's data, and is 82 to 87% busy in every run.

**What the processors compute** was sampled apart, with `--profile`: 12 nodes at 150 tasks a second on four crowded cores, in an unguided build of 1c5c7aaf.
Sending had 13%, the cipher 3%, the FUSE device 8%, the disk 8%, going to sleep 8%, and all else 60%. The largest entry, with a tenth, was the kernel's `_raw_spin_unlock_irqrestore`, in which wakes end. No function of ours had 1%.

## On separate machines

[Later runs](the-farm-on-separate-machines.md) have newer figures, and faults.

**The question.** On one machine the nodes share 32 cores, so its table cannot say whether the design or the processors set the limit. Does the peak hold when each of 96 nodes has its own processors and link? At what rate does something give, and what?

**The peak does not hold. These machines carry 1,000 tasks a second, and at 2,000 the append to the shared log gives, as it does on one machine.** The rate was therefore lowered to find the edge, and never raised.

The store had 8 cores, and three masters and 96 nodes had 2 each. All were virtual, and joined by tunnels that use their own cores, so this says little about a real network. Their hosts took 8 to 14% of the cores.
Each column is one run of 15 s, in an unguided build of dd58d7eb, where a group of appends takes two commits and a few nodes do most of the hosting. Every answer was right.

| The limit | Measured with bare sockets | So at best |
|---|---|---|
| A round trip | 2.3 ms | **36 ms** for a task: the 6.3 above, and 13 round trips in a row, which is a reasoned count |
| The store's link | 635 MB/s out, or 434 in | **About 1,500 tasks a second**, at 218 kB out and 144 in, if the two ways share the tunnel's time |
| A node's link | 12,651 short calls a second | As many calls for one host |

| Offered each second | 500 | 1,000 | 2,000 |
|---|---|---|---|
| Done each second | 481 | 979 | **748** |
| Never begun | 0 | 3 | 14,166 |
| A task, ms: typical, p99 | 172, 718 | 366, 2,839 | 5,467, 15,803 |
| Search | 0.8, 41 | 0.5, 31 | 0.6, 37 |
| Textures | 50, 263 | 48, 474 | 76, 807 |
| Tile | 51, 320 | 113, **2,221** | 334, 6,710 |
| Publish | 15, 108 | 37, 347 | 85, 1,285 |
| Append | 32, 172 | 64, 318 | **2,593**, 5,331 |
| Review | 78, 284 | 162, 430 | 317, 1,143 |
| Half, 90% and the last of the nodes had finished, s | 15.10, 15.24, 15.42 | 15.69, 16.68, 16.90 | 19.56, 19.77, 19.94 |
| All cores: busy, stolen, nothing to run | 15, 9, 77% | 22, 8, 69% | 26, 14, 61% |
| A task that has begun: running, queued for a core | 1.9, 1.3% | 0.8, 0.7% | 0.1, 0.2% |
| Asleep for: the node's answer, a page, the lock on a log | 50, 47, 1% | 55, 36, 2% | 25, 13, **57%** |
| For each task: calls to nodes, and ms each | 23, 8 | 25, 21 | 36, 49 |
| Locks | 68, 6 | 49, 9 | 89, 15 |
| Reads of the disk | 11, 4 | 10, 7 | 15, 13 |
| Writes | 5.8, 4 | 3.1, 7 | 3.5, 14 |
| The busiest loop: running, queued for a core | 25, 15% | 39, 20% | 40, 30% |
| The store's link, MB/s: in, out | 82, 137 | 142, 213 | 146, 217 |
| A bare round trip to the store, mean ms | 2.7 | 4.8 | 10.4 |
| The store's disk: busy, MB/s | 52%, 153 | 61%, 288 | 67%, 284 |

- **They wait, and mostly for each other.** A call to a node takes 3 to 20 bare round trips. The store itself answers a write in 0.7 to 2.9 ms.
- **Even at a quarter of the peak, a task takes five times the limit.** It asks for 68 locks, against 22 on one machine. A node that is far from the disk [asks for locks ahead](round-trips-on-separate-machines.md#what-was-built), which may be why.
- **The slowest 1% at 1,000 a second are tiles:** 1,881 ms of their 3,294, and another 1,017 behind an earlier task. That is worst in the first seconds.
- **The last nodes** had no more tasks than the rest. At 1,000 a second, the tenth with the worst p99 hosted four times as many calls as the mean. So a host's own programs pay for its work.
- **Overload lowers the rate.** A late task needs half as many calls again, and nearly twice the locks, so the same link carries a quarter fewer.
- **One hot inode is held to its host's link.** Flat out, one directory took 12,234 creates a second, and one log 10,644 appends. That is 97 and 84% of the bare calls.

### With a worse link to the store

The first store's machine lost up to half of its cores to its host, and its link carried 391 MB/s out or 253 in. It was replaced for the runs above. These are of 1c5c7aaf.

| Offered each second | 250 | 500 | 2,000, for 20 s |
|---|---|---|---|
| Done each second | 247 | 468 | **136** |
| A task, ms: typical, p99 | 165, 595 | 401, 1,255 | 17,907, 24,632 |
| A bare round trip to the store, mean ms | 4.5 | 11.6 | 86.5 |
| Locks for each task done | 123 | 74 | 462 |

Overloaded, it did under a third of what it had carried, and half of a task's time was its tile's. Only 4 tasks in 10 that began had ended within the 20 s, which raises that count of locks.

### Machines were fenced with no fault caused

Four times a mount was marked dead because "its network link is slow or loses packets, and others' do not". All were on the store's or a master's machine, and none was among the 96.
Two were idle, during the overload on the worse link. One was writing the 1 GiB library from 16 processes: its writes failed with `EIO`, that run was abandoned, and the mount stayed out for 72 s. The fourth was idle, in an idle farm.
Nearly every node complained of a link in the same minutes. Whether the tunnels were really bad, or a machine's own traffic was taken for a bad link, is not traced.

## The load's trace

The script needs a load that writes a line for each task. Both loads now have `--trace`. This is the change that was made to the outside load's source.

```diff
34c35
<     string workload, phase = "all", records;
---
>     string workload, phase = "all", records, trace;
59a61,63
> struct Row { u64 node; double due, ran, queued, spent[STEPS]; } row, *rows;  // spent[TASK] is the wait to begin
> std::atomic<u64>* row_count;
> constexpr u64 MOST_ROWS = 1 << 20;
76c80
<     waits[me % SHARDS][step].add(now() - t);
---
>     waits[me % SHARDS][step].add(row.spent[step] = now() - t);
395a400,417
> void read_schedstat() {  // since the last time
>     static int fd = open("/proc/self/schedstat", O_RDONLY);
>     static u64 ran, queued;
>     char text[99] = {}, *rest;
>     must(pread(fd, text, sizeof text - 1, 0), "schedstat");
>     u64 a = strtoull(text, &rest, 10), b = strtoull(rest, nullptr, 10);
>     row.ran = (a - ran) * 1e-9, row.queued = (b - queued) * 1e-9, ran = a, queued = b;
> }
> void save_trace() {
>     FILE* f = fopen(opt.trace.c_str(), "w");
>     fputs("node due ran queued late search textures tile append publish review\n", f);
>     for (Row* r = rows; r < rows + std::min<u64>(*row_count, MOST_ROWS); r++) {
>         fprintf(f, "%lu %.6f %.6f %.6f", r->node, r->due, r->ran, r->queued);
>         for (double s : r->spent) fprintf(f, " %.6f", s);
>         fputs("\n", f);
>     }
>     fclose(f);
> }
401a424
>     read_schedstat();
409a433
>         row = {me % opt.nodes, due}, row.spent[TASK] = now() - due;
412a437
>         read_schedstat(), rows[(*row_count)++ % MOST_ROWS] = row;
423a449
>     if (!opt.trace.empty()) save_trace();
464c490
<     std::map<string, string*> words = {{"--phase", &opt.phase}, {"--records", &opt.records}};
---
>     std::map<string, string*> words = {{"--phase", &opt.phase}, {"--records", &opt.records}, {"--trace", &opt.trace}};
486a513
>     rows = shared<Row>(MOST_ROWS), row_count = shared<std::atomic<u64>>(1);
```

## On one machine, at 04b9ae2b

This was made before choosing what to change next, and not again after it. The host took 10 and 3% of the cores. Every answer was right, and single figures are the second run's.

**The first two seconds set the p99.** In the second run it was 723 ms in those, and 52 to 153 in each later tenth. In the first run, tiles and appends also backed up while the host was busy.

| | Two runs | The limit |
|---|---|---|
| A typical task, ms | 107, 42 | 6.3 |
| p99, ms | 983, 486 | 18 |
| Processor, ms a task | 10.7, 10.0 | 2.7 |

| Phase, ms | Typical | p99 | Mean in the slowest 1% |
|---|---|---|---|
| Behind earlier tasks | 0.1 | 64 | 114 |
| Search | 0.1 | 19 | 14 |
| Textures | 4.3 | 74 | 52 |
| Tile | 14.9 | 149 | 184 |
| Publish | 6.0 | 65 | 56 |
| Append | 10.9 | 186 | 171 |

A task has 66 FUSE requests, 84 wakes, 10.6 calls to hosts, 18 lock requests and 6.6 reads. Its 10 ms are the nodes' loops 6.2, the load 2.1, the store 1.2 and the masters 0.2.
Of all busy time, the nodes' own code was 31%, their replies to the kernel 9%, sending 7%, `epoll` 4.5% and `/proc` 3%. The load spent 4% waking the nodes.

**What stands in the way.** No one part is over a few percent: see [reading](what-is-left-in-reading.md), [bytes](the-path-of-a-byte.md) and [a frame's first second](the-first-second-of-a-frame.md). The cost goes with the 84 wakes, each on cold caches.
So the aims need fewer wakes, or cheaper ones. FUSE over `io_uring` halved the floor, but needs a setting that is off by default and state that threads share, and has not been tried.

## On one machine, at 48a6c50f

This is a guided build, with the committed counts. The host took 1.1 and 0.4% of the cores. Every answer was right, no task was missed, and single figures are the second run's.
The machine's first run, of 10 s, lost 6.3% to the host, and had a median of 716 ms and a p99 of 3,331.

**The processors are three quarters full, and a task spends 29% of its time queued for one. The first two seconds set the p99 of a quiet run, but the rest would miss the aim of 100 ms too.**

| | Two runs | The limit |
|---|---|---|
| Tasks a second | 1,960, 1,988 | 2,000 |
| A typical task, ms | 88, 52 | 6.3 |
| p99, ms | 462, 306 | 18 |
| The same, of those due in the first 2 s; later | 447, 447; 465, 142 | |
| Processor, ms a task | 12.9, 12.0 | 2.7 |
| Half, 90% and the last of the nodes had finished, s | 20.01, 20.03, 20.07 | 20, 20, 20.02 |

| Phase, ms | First 2 s: typical, p99 | Later: typical, p99 | Mean | Mean in the slowest 1% |
|---|---|---|---|---|
| The whole task | 111, 447 | 50, 142 | 65 | 374 |
| Behind earlier tasks | 0.4, 208 | 0.2, 37 | 2.2 | 41 |
| Search | 3.5, 58 | 0.1, 12 | 1.8 | 16 |
| Textures | 27, 140 | 7.4, 42 | 12 | 58 |
| Tile | 24, 122 | 16, 58 | 20 | 64 |
| Publish | 12, 138 | 9.4, 45 | 13 | 70 |
| Append | 17, 206 | 8.4, 38 | 13 | 113 |
| Review, one task in ten | 35, 138 | 22, 69 | 2.7 | 12 |

By quarters of a second, the typical task took 322, 178, 149, 120, 101, 78 and 55 ms. In the first run, the second half was as slow as the start, for no cause that was traced.

| In the 20 s | Shares |
|---|---|
| The 32 cores | Kernel 42%, user code 27%, network interrupts 6%, waiting for the disk 10%, idle 14% |
| A task's 12.0 ms of processor | Nodes' loops 7.4, their other threads 0.3, the store 1.7, masters 0.25, the load 2.3 |
| A node's loop | Running 15%, queued for a core 12%. The busiest ran 47%, for 4,564 calls a second |
| Asleep, for what | The node's answer 69%, a page 24%, the kernel's locks on directories and logs 6% |
| A task's events | 66 FUSE requests, 83 wakes, 10.8 calls to hosts, 17.8 lock requests |
| What nodes wait for, for each task | 10.8 calls of 3.2 ms, 8.1 locks of 1.2, 6.5 reads of 0.7, 4.4 writes of 2.7 |
| The store's disk | Busy 84%, writing 519 MB/s, which is 2.5 times the job's data |

**Why the last were last.** None stands out. The tenth with the worst p99 hosted 2.6 times as many calls as the mean, and their tasks took a ninth longer.

**Removing two suspects for the cold start shows no gain.** These are runs of 2 s, in the order ABCCBA, with switches that are in 4089253b. The host took 0.3 to 4%, and the figures follow that.

| | As it is | No node takes the disk for far | No inode is guessed |
|---|---|---|---|
| Typical, ms | 78, 105 | 102, 129 | 141, 88 |
| p99, ms | 313, 342 | 352, 408 | 488, 278 |
| Processor, ms a task | 12.9, 13.3 | 13.1, 13.4 | 13.4, 13.2 |
| Lock requests a task | 79, 80 | 77, 78 | 17, 17 |

**This load hides a gap.** Its neighbouring tiles are seldom painted at one time. [When they are](a-frame-painted-at-once.md), the peak is not carried.

## On one machine, at 4adbc974

This is release 0.7.0, guided, on an idle machine of 32 AMD EPYC cores. The build was 3625daed, which adds only the trace of `bench render`. Every answer was right, and no task was missed.
The machine's runs were: the outside load, `bench render`, the outside load for 50 s, `bench render`, and the outside load under `perf`. Pairs are in that order, and single figures are each load's last run.

**The outside load keeps the processors three quarters full, and a task spends 29% of its time queued for one. `bench render` fills them: its tiles need six times the lock requests, and take half of each task's time.**

| | The outside load | `bench render` | The limit |
|---|---|---|---|
| Tasks a second | 1,985, 1,989 | 1,784, 1,914 | 2,000 |
| A typical task, ms | 149, 53 | 879, 463 | 6.3 |
| p99, ms | 726, 258 | 4,603, 1,431 | 18 |
| The same, of those due in the first second; the median of later seconds | 439; 131 | 1,025; 1,433 | |
| Processor, ms a task | 13.6, 11.9 | 17.1, 15.4 | 2.7 |
| Half, 90% and the last of the nodes had finished, s | 20.00, 20.03, 20.07 | 20.64, 20.75, 20.85 | 20, 20, 20.02 |
| Half, 90% and the worst of the nodes' p99s, ms | 241, 333, 453 | 1,358, 1,860, 2,261 | |

| Phase, ms | Outside: typical, p99 | Mean | Mean in the slowest 1% | `bench render`: typical, p99 | Mean | Mean in the slowest 1% |
|---|---|---|---|---|---|---|
| The whole task | 53, 258 | 65 | 324 | 463, 1,431 | 504 | 1,722 |
| Behind earlier tasks | 0.2, 49 | 2.1 | 36 | 3.5, 911 | 79 | 1,063 |
| Search | 0.2, 21 | 1.8 | 16 | 0.1, 55 | 3.1 | 3.8 |
| Textures | 8.0, 77 | 12 | 65 | 36, 236 | 52 | 73 |
| Tile | 17, 94 | 22 | 91 | 257, 649 | 267 | 382 |
| Publish | 10, 62 | 13 | 58 | 28, 259 | 45 | 119 |
| Append | 9.0, 50 | 12 | 44 | 36, 199 | 48 | 61 |
| Review, one task in ten | 24, 89 | 2.9 | 14 | 87, 334 | 11 | 21 |
| Of all that, running | 2.3, 3.7 | 2.3 | 3.0 | 2.5, 4.6 | 2.6 | 2.8 |
| Queued for a core | 13, 93 | 19 | 95 | 136, 524 | 162 | 250 |

| In the 20 s | The outside load | `bench render` |
|---|---|---|
| The 32 cores: kernel, user code, network interrupts, waiting for the disk, idle | 42, 27, 6, 10, 14% | 50, 34, 8, 6, 2% |
| Processor, ms a task: nodes' loops, their other threads, the store, masters | 7.4, 0.3, 1.7, 0.24 | 9.9, 0.7, 1.6, 0.59 |
| A node's loop: running, queued for a core | 15, 12% | 20, 20% |
| The busiest loop: running; calls hosted each second | 47%; 4,630 | 52%; 4,824 |
| Asleep: for the node's answer, a page, the kernel's locks on directories and logs | 69, 26, 5% | 48, 37, 9% |
| A task's FUSE requests, wakes, calls to hosts, lock requests | 66, 83, 10.8, 17.7 | 94, 121, 20.2, 114 |
| Nodes' waits for each task: calls to hosts | 10.8 of 3.3 ms | 20.2 of 5.1 |
| Locks | 7.9 of 1.2 | 105 of 4.9 |
| Reads; writes | 6.4 of 0.7; 4.4 of 2.9 | 7.0 of 0.8; 2.7 of 2.7 |
| The store's disk: busy; MB/s written | 84%; 517 | 85%; 520 |

Under `perf`, the outside load's busy time was computing 53%, sending 15%, waking 10%, switching 9%, FUSE's copies 6%, the cipher 5% and the disk 2%. No function of ours had over 1.1%.

**Why the last were last.** There is no long tail: the last node ends 0.04 to 0.1 s after the 90%. In three of those four runs, the tenth with the worst p99 hosted three or four times as many calls as the mean.
In `bench render`, the slowest tasks mostly wait behind their process's earlier ones.

## On one machine, for 0.8.0

This is e813b5a3, guided, on another idle machine of 32 cores, just after a whole run of the tests. Each load ran once, every answer was right, and no task was missed.
The host took 2% of the cores from the first and 9% from the second. **Its times cannot be compared with the last table's**, and [the runs in turn](timing-0-8.md) are the comparison. Its counts can.

**The outside load still mostly waits for its node's answers, with more wakes than before. `bench render` has half the lock requests, but still fills the cores, and now waits for logs and the shared directory too.**

| | The outside load | `bench render` | The limit |
|---|---|---|---|
| Tasks a second | 1,987 | 1,744 | 2,000 |
| A task: typical, p99, ms | 43, 276 | 1,449, 6,396 | 6.3, 18 |
| p99 of the first second; of the tenth | 493; 75 | 1,502; 6,347 | |
| Processor, ms a task | 10.5 | 15.8 | 2.7 |
| Half, 90% and the last of the nodes had finished, s | 20.02, 20.03, 20.07 | 22.43, 22.72, 22.94 | 20, 20, 20.02 |
| Behind earlier tasks: typical, p99, ms | 0.2, 35 | 76, 5,396 | |
| Search | 0.2, 20 | 0.1, 572 | |
| Textures | 5.3, 65 | 56, 358 | |
| Tile | 15, 67 | 474, 1,178 | |
| Publish | 10, 69 | 117, 1,031 | |
| Append | 6.3, 50 | 159, 1,200 | |
| Review, one task in ten | 17, 73 | 158, 640 | |
| Of all that, running; queued for a core, mean ms | 2.1; 14 | 2.9; 269 | |
| The 32 cores: kernel, user code, network interrupts, waiting for the disk, idle | 36, 22, 7, 11, 22% | 46, 27, 8, 6, 3% | |
| Asleep: for the node's answer, a page, the kernel's locks on directories and logs | 78, 18, 4% | 45, 7, 39% | |
| A task's FUSE requests, wakes, calls to hosts, lock requests | 66, 91, 10.8, 17.8 | 88, 112, 19.4, 55 | |
| The store's disk: busy; MB/s written | 91%; 534 | 94%; 473 | |

**Why the last were last.** There is no long tail. In `bench render` the last tenth of the nodes hosted three times as many calls as the mean, and the slowest tasks spent 85% of their time behind their process's earlier ones.
