+++
topic = "speed"
+++

# Where the main job's time goes

**The problem.** At the baseline, 96 nodes on one 32-core virtual machine did about 1,000 of the 2,000 tasks
a second that the peak offers. The p99 was then only a measure of the backlog.

**My wrong guess.** I designed for flushes and for the hot directory's host, and estimated 5 ms of CPU for a
task. It took about 15, with the machine 80 to 95% busy. No lock and no disk is the limit; the processors are.

## What was found

A task is about 84 FUSE requests and 50 to 70 network round trips, and each of those puts one thread to sleep and
wakes another. On these machines:

| Measured | |
|---|---|
| One FUSE round trip between two cores, in a tight loop | 100 µs, and 37 µs of system time on each side |
| The same with both on one core | 36 µs in all |
| A node's own work on a request, in that loop | 3.5 µs |
| The same in the main job, averaged over all its events | about 40 µs |
| A random read of memory; the first touch of a page | 300 to 500 ns; 3 to 12 µs |

The profile is flat: apart from the scheduler, no symbol has 2%. Under callgrind a task is roughly 3 million
instructions besides copies and the cipher, a quarter of them for page locks. So the time seems to go in
cache and TLB misses after each wake, though these machines have no counters to prove it. What helps is fewer
events, and shorter code for each. On real machines, where a node has its own cores, this cost would not add
up across nodes; that has not been measured.

## What was tried

The development machine was shared and busy, so small differences there mean nothing. The clean comparisons
are summed up among the [earlier measurements](earlier-measurements.md#against-the-targets-at-7c17cbc).

| Change | Result | Kept |
|---|---|---|
| A small commit in one step, its data copied into the record; 10 ms glimpses; P-256 (`04e127b`) | 24 nodes on 8 cores at 500/s, one run each: p50 53 to 26 ms, p99 1,116 to 247 ms, the nodes' CPU 45 to 36 s | Yes |
| Poll only the woken arms of a `select!` (`3cec3cb`), with link-time optimisation | The same machine at 400/s: CPU 53 and 52 s, to 42 to 50 s | Yes |
| Link-time optimisation alone | 96 nodes, idle machine, three runs each: the nodes' CPU 259, 241, 242 s to 216, 216, 248 s | Yes |
| Glimpses of half a second in a crowded directory, kept by the kernel (`f61dc3b`) | GETATTRs for a task: 14.6 to 9.1 | Yes |
| Fetching a directory's inodes ahead (`96fb1bd`) | Lost in the noise at low rates. At first the writer still has the textures' locks, so the tries fail | Yes, for listings |
| Pinning each node to one core, or to four | User time fell 21% and 9%, but 1,134 and 1,316 tasks/s against 1,391: a busy host is stuck with its neighbours | No |
| Huge pages for the heap, and for the code too | User time 7.2 and 6.7 ms a task, against 7.7 and 7.2 | No: within the noise, and the code needs a special file system |
| No TLS | No difference that one run could show | No |
| Kernel read-ahead of 64 or 32 KiB, not 128 | 6 and 8% fewer bytes from the store, about the same CPU | No |

**A bug that tuning brought in.** The first `when_woken` could lose a wake that came from another thread. The
soak found it as mappings that stayed stale for 2 s on a cut-off node, because the supervisor slept (`823160c`).

**A trade against exactness.** The kernel cannot ask for a directory's permissions without its times, so exact
times cost a round trip at every step through a hot directory. Checking permissions ourselves would avoid that,
but the kernel would then open FIFOs and sockets unchecked. Reading the caller's system call from `/proc` can
block. So a hot directory's times and size have a coarser tick, which `docs/semantics.md` states. Names, link
counts and permissions stay exact. (This trade has since been undone: [exact-times-in-a-hot-directory.md](exact-times-in-a-hot-directory.md).)

**Where that leaves it** (`95643a6`, with the store's own savings): 1,598, 1,903 and 1,927 tasks a second, against
the baseline's 786, 998 and 976. The peak is nearly carried, but tasks are still missed.

## The next ideas at that time

[carrying-the-peak.md](carrying-the-peak.md) tells what became of them.

1. **Names that outlive the lease.** Some 25 of a task's requests are lookups of names that have not changed. Every
   walk checks the directory's attributes first, so only those need end with the lease. The hard part is recalling
   a long-lived name while a local call holds the directory. Since built and counted:
   [fewer-requests-for-each-task.md](fewer-requests-for-each-task.md).
2. **One lock for 16 pages while nobody else wants them**, falling back to one for each page. A task takes and
   returns 60 to 100 page locks.
3. **No commit before asking the host.** An inode could stay unsure for its short life, and spare inodes be
   committed ahead. That takes two forced writes out from under the kernel's lock on the directory.
4. **An event loop of our own.** Since done: see [an-event-loop-of-our-own.md](an-event-loop-of-our-own.md).
