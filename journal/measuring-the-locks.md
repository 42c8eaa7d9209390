+++
topic = "locks"
+++

# Measuring the locks

`bench locks` has to show that the lock service is fast, and that it is right while it is fast.

## What counts as a conflict

The obvious record is the time between `acquire` returning and the holder being dropped. That is
microseconds long, so two wrongly granted locks would hardly ever overlap. We record the whole time
that a client *caches* a mode, from the grant to its demote, since that is when a node would trust its
caches. A hold is cut off at the end of the client's last lease, or a fenced client would be blamed
for locks that it could no longer use. The judge works on the records as they arrive, so a long run
needs no more memory than a short one; a test compares it with checking every pair.

Nobody else wants the `--held` locks, so a new master that forgot them would go unnoticed. Each client
therefore tries to take one of another's five times a second, and success is a conflict.

The same records tell which requests had no rival: nobody held a conflicting mode at any time between
the request being due and its grant.

## Timing

The event loop's timers round up to a millisecond, which is more than a request takes. Each client
has a `timerfd` instead, and a wait counts from when the request was due, so it includes the client's
own wake-up. The bare round trip is two threads and plain TCP, once a millisecond during the same run.

## Figures

96 clients, 3 masters, TLS, at 28623f9 with glibc's allocator, three runs of 5 or 6 seconds. **The
machine's 32 cores were 94 to 99% busy with other clusters and builds** (load 65 to 88). The benchmark
ran in its own session at the daemons' priority.

| | Wanted | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Saturation, requests/s | 200,000 | 255,150 | 300,448 | 278,281 |
| 20,000/s, no rival: median, ms | | 0.50 | 0.39 | 0.37 |
| p99, ms | 10 round trips | 16.8 | 3.9 | 5.7 |
| Bare round trip: median, ms | | 0.057 | 0.058 | 0.048 |
| p99, ms | | 1.21 | 0.76 | 1.24 |
| A master with 500,000 locks is killed: longest wait, ms | 5,000 | 849 | 321 | 953 |
| From the view's change until a survivor grants again, ms | 1,000 | 96 | 132 | 143 |
| Failed requests, conflicts | 0 | 0 | 0 | 0 |
| Master's memory for a lock, bytes | 300 | 115 | 112 | 116 |

An earlier run with mimalloc, on a machine 64% busy, reached 510,965 requests/s.

**The p99 at 20,000/s misses.** It is 5 to 14 times the bare round trip's own p99, and 67 to 294 times
its median. We looked for the cause in a fourth run, at load 117, whose p99 was 42 ms. The 96 client
threads together used 2.4 cores, and spent 14 times as long as that waiting for one; a master used 45%
of a core and waited 35% of the time. 71% of the master's time was system calls, most of it waking the
clients. At a tenth of the rate the p99 was still 6.6 ms. So these runs mostly measure the scheduler
of a full machine, and the target can be judged only on an idle one.

**It misses on an idle one too.** At 96fb1bd the p99 was 1.05, 2.49 and 0.67 ms: 17 to 24 times the bare
round trip's median, and 2.0 to 3.4 times its p99. The [earlier measurements](earlier-measurements.md#the-lock-service-at-96fb1bd-and-28623f9) have those runs.
