+++
topic = "speed"
about = "the main job at full size beside its limit: phases, the long tail, computing and waiting, and why the last were last"
+++

# Where the time goes

Make this table before choosing what to speed up, and after each big change. It is the peak: 96 nodes and 4,000 processes are offered 2,000 tasks a second for 20 s, with cold caches.

```sh
make guide build
scripts/isolated bash -c 'target/release/glockworks up $TMPDIR/farm --nodes 96 --metrics && scripts/where-time-goes run $TMPDIR/farm LOAD'
```

[The script](../scripts/where-time-goes) says what `LOAD` must do. Here it was the outside load of [the other timings](../docs/performance.md#how-it-was-measured), changed only to write a line for each task.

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
