+++
topic = "store"
+++

# The store's threads, and their priority

Conditions are as in `making-the-stores-writes-durable.md`: a saturated machine, and short runs.

## How many

| Event loops for 96 connections, three runs each | Commit p50, ms | p99, ms | Cores |
|---|---|---|---|
| 4 | 2.5, 3.6, 5.5 | 6, 22, 38 | 3.4 |
| **8** | 3.1, 3.2, 4.1 | 9, 14, 44 | 4.2 to 4.5 |
| 96, standing in for a thread per connection | 4.2, 4.3, 5.2 | 23, 30, 56 | 6.4 to 6.6 |

Fewer threads batch more and wake less. Four would do at the peak, but reads alone took 4.7 cores at three
times that, so we use eight. Reads that hit the page cache and short writes are done on the loop itself; the
rest go to workers. The profile is flat: no symbol has a tenth of the loops' time.
Later, eight became the most, and the number in use follows the load: see `the-stores-processor-time.md`.

## Priority

At niceness -10, on the busy machine, the same build gave a commit p50 anywhere from 3 to 400 ms. I first
took that for the disk. `schedstat` showed each loop running 15% of the time and waiting for a core 45%.
With autogroups, a session's weight is shared among its threads, so the store's ten each weigh a tenth of a
single-threaded node at the same niceness.

- A 200 µs scheduler slice (`sched_setattr`) did nothing that five runs could show: p50 4 to 23 ms, against 5 to 232.
- The lowest real-time priority gave 2.4, 3.1 and 5.1 ms, at a load average above 340. The generator had that
  priority too, so part of the gain is its own.

Chose real time (2584dd8), where it is permitted. A SAN does not queue for its clients' processors either, and
the store never spins, so it takes only what they ask of it.

## Leases

Small forced writes pass the client's window, and have their own room in the log. Two holes in that turned up.
A test found that on the smallest log they still waited for a checkpoint (69c107a). And under overload their
p99 was sometimes over a second: one that overlapped its predecessor went to the back of the client's queue. With
that mended it was 12 to 16 ms in six runs, while commits were queueing for up to 0.9 s.
