+++
topic = "kernel"
+++

# A FUSE layer of our own, on the node's one thread

**The problem.** The mount needs interrupts, the `flock` flag, 64-bit capabilities and notifications
whose errors we can see. By their sources and documentation, `fuser`, `fuse3` and `fuse-backend-rs` each
lack at least one; none was built. And a render task is about 84 requests, so what one request costs
decides the main job.

**Chosen** (cfb23f7). About 600 lines of protocol in `mount::kernel`. Requests are read without blocking
on the thread that runs the file system. Each is polled once in place, and becomes a task only if it must
wait. A pool of reader threads was only reasoned about: it would add two hops to each request, to reach
state that has one owner anyway. Under the texture workload, 72% of the daemon's time is in the kernel,
mostly switching and waking, and no function of ours has more than 0.6%.

**Requests for each render task**, from the kernel's tracepoints (8 nodes, 336 processes, 167 tasks/s,
2,048 textures, 10 s from cold):

| LOOKUP | GETATTR | RELEASE | OPEN | READ | WRITE | FLUSH | FSYNC | CREATE, RENAME, UNLINK | Others |
|---|---|---|---|---|---|---|---|---|---|
| 24.6 | 14.6 | 12.6 | 11.5 | 8.7 | 4.1 | 4.0 | 2.0 | 2.3 | 0.02 |

By our reading of the kernel, most of the GETATTRs are its permission checks on the hot directories,
whose attributes it may not keep. Doing those checks ourselves would leave cached paths unchecked.

**Savings that we gave up**, because each costs exactness:

- *No FLUSH at all.* It is the only news that a process has closed a descriptor, and so lost its `fcntl`
  locks. At first only writable handles kept it. [That lost a lock](bounding-record-locks.md#a-lock-that-vanished), so now all do.
- *No OPENDIR.* The kernel then keeps a listing while the directory's time is unchanged, and `tar` and
  `rsync` set that time.
- *Asynchronous direct I/O.* Its reply can lock one of the caller's pages, on our one thread.

**Streams** (6c3e0bc). The kernel's read-ahead of 128 KiB is also what a page fault takes, so it cannot
grow. A cold `fio` read of 1 GiB ran at 172 MiB/s (one run). Fetching up to 16 MiB ahead in the daemon
gave 437, 523 and 526. The store's own disk gave 1,800 to 3,300 in the same minutes, on a machine with a
load of 80 to 100, so the target of one half is missed. What is left in the profile is copying and TLS.

**Deadlines added up** (1cea5c6). With all masters away, the audit saw one `stat` wait 38.7 s: a system
call is several requests, and others queue behind it in the kernel. The first cure gave calls 20 ms each,
for 3 s after one had failed from a long wait. The same seed then passed with that fault alone. [One deadline](one-deadline.md) has since replaced it.
