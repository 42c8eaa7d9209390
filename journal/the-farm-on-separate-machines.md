+++
topic = "speed"
about = "96 nodes with their own processors and links: the rate that they carry, and losses of power and partitions at that rate"
+++

# The farm on separate machines

[The newest runs](#after-the-work-on-crowds) are at the end.

## The questions

Both were written down before any machine was started. On one machine the nodes share 32 cores and one kernel, and have no link to fill, so it can answer neither.

1. [Last time](where-the-time-goes.md#on-separate-machines), 96 machines carried 1,000 tasks a second, and fell to 748 when offered 2,000, because appends to the shared log waited for commits. [They no longer do](telling-readers-first.md). Does the peak hold now? If not, what gives?
2. At the highest rate that the farm carries, do the promises hold through a loss of power at a node, a master and the store, and with a node or a master cut off? What does each cost the other nodes? Is any healthy machine fenced?

The first is about 96 nodes, and the second about that farm's rate, so fewer machines would not answer them.

## The answers

1. **The peak does not hold.** The farm now nearly carries 1,500 tasks a second. Offered 2,000, it did 956 to 1,240. The queue for the shared log still gives first, and the store's link is close behind.
2. **No promise was seen broken** in one trial of each fault at 1,000 a second. No healthy machine was fenced under load, but [five were as they unmounted](bugs/leaving-fencer-is-fenced.md#with-no-replay).

## Method

The build was a release of 124f3ef7 without guidance. The store had 8 cores. Three masters, each with a member of etcd, and 96 nodes had 2 each. All were virtual, and joined by tunnels that use their own cores, so this says little about a real network.
Their hosts took 8 to 18% of the cores, and processors can differ twofold between machines.

It was set up by [the manual](../docs/deployment.md#without-systemd), without systemd: TLS, a certificate for each machine, `fence_agent = "none"`, no watchdog, and metrics on. The machines of the store and two masters had a mount too, and one of those wrote each library and made each check.
Each run had 4,000 processes, a new library of 1 GiB and cold caches. The load was [the traced one](where-the-time-goes.md#the-loads-trace). It kept its counts in a file, so that a killed node's acknowledged tiles and outputs were checked too.
No run had a wrong answer or a hung process, and `fsck` found all six volumes clean.

### The store's link

It was the least steady part, so the store had three machines in turn. The first two were replaced for being slow, and every run is below. All 96 nodes called it at once with bare sockets, for 3 s at each size.

| The store's machine | A | B, at first | B, 6 minutes later | C, at first | C, at the end |
|---|---|---|---|---|---|
| An idle round trip, mean ms | 5.1 | 4.1 | 8.7 | 3.3 | 3.5 |
| Out alone, or in alone, MB/s | 341, 203 | 461, 371 | 195, 98 | 611, 422 | 563, 449 |
| Out and in together, 64 and 43 KiB a call | 238, 159 | 340, 227 | 58, 39 | 449, 299 | 415, 276 |
| The same, 12 and 8 KiB a call | 97, 65 | 158, 105 | 20, 14 | 205, 137 | 198, 132 |
| So at best, tasks a second | 1,200 | 1,700 | 300 | 2,300 | 2,100 |

A task moves 180 kB out and 131 in, when the farm keeps up. The last row is for the large calls, so it is generous. C is like last time's machine, which had 635 and 434.

## The rate

Each column is one run of 15 s.

| Offered each second | 1,000 | 1,500 | 1,500 | 2,000 | 2,000 | 2,000 |
|---|---|---|---|---|---|---|
| The store's machine | B | B | C | B | B, slowing | C |
| Done each second | 987 | 1,431 | 1,460 | **1,240** | **956** | **1,077** |
| Never begun | 0 | 50 | 2 | 6,246 | 10,298 | 8,996 |
| A task, ms: typical, p99 | 184, 2,479 | 1,332, 5,671 | 421, 3,140 | 3,640, 10,867 | 5,190, 12,976 | 4,477, 12,231 |
| Textures | 38, 334 | 35, 506 | 37, 306 | 41, 601 | 40, 613 | 44, 620 |
| Tile | 52, 1,118 | 85, 1,148 | 66, 841 | 102, 2,187 | 166, 3,018 | 95, 2,330 |
| Publish | 23, 184 | 42, 478 | 29, 404 | 122, 2,147 | 48, 625 | 42, 529 |
| Append | 46, 909 | 768, 1,801 | 190, 1,116 | **1,536**, 2,481 | **2,334**, 3,542 | **2,090**, 3,452 |
| Share of sleep that is for the lock on a log | 19% | 63% | 42% | 61% | 70% | 75% |
| For each task: calls to nodes, and ms each | 18, 12 | 18, 17 | 17, 15 | 21, 24 | 24, 29 | 22, 23 |
| Locks | 13, 6 | 16, 10 | 13, 7 | 27, 15 | 40, 11 | 30, 10 |
| The busiest loop: running, queued for a core | 25, 13% | 31, 26% | 32, 21% | 38, 37% | 27, 13% | 29, 24% |
| The store's link, MB/s: out, in | 201, 132 | 265, 195 | 263, 191 | 279, 198 | 252, 166 | 259, 181 |
| A bare round trip to the store, mean ms | 7.4 | 11.3 | 9.1 | 14.6 | 19.1 | 15.6 |

- **It gained, on other machines than last time.** At 1,000 the typical task went from 366 ms to 184, and from 49 locks to 13. At 2,000 the rate went from 748 to between 956 and 1,240.
- **The cold start sets the p99.** Almost nothing ends in the first second. At 1,000, the tasks that were due after 5 s took 149 ms, with a p99 of 524. At 1,500 on C, those after 8 s took 246 and 1,500.
- **The shared log still gives first.** A kernel passes one append at a time, so at the peak each must end within 48 ms. With the queue always full, a node made 10 to 16 a second, so each took 60 ms or more. Which of its calls and commits take that long was not traced.
- **Overload still lowers the rate.** A late task needs twice the locks.
- **No processor was full.** The store's process used under 2 cores, and answered a write in 1.4 to 3.8 ms, of the 9 to 20 that a node waited.

**Without the shared log it did no better.** One run on C left out that append and the reviews. Offered 2,000, it did 1,241, with a p99 of 10,867 ms. Sleep for a log's lock fell to 1%, and the wait moved to the tile.
The link carried 275 MB/s out and 184 in, and a bare round trip took 46 ms. The store's host took 1.5 of its cores in that run, against 0.2 in C's others, so it does not show what a better log would gain.
My guess had been that this run would carry the peak. No run got more than 70% of C's bare link.

### With a worse link

| Offered each second | The store's machine | Done | Never begun | Typical, p99, ms | A bare round trip, ms | Errors |
|---|---|---|---|---|---|---|
| 1,000 | A, which lost 2 of its 8 cores | 892 | 54 | 2,076, 7,400 | 25 | 0 |
| 1,500 | B, once it lost 4 | **45** | 17,652 | 16,930, 34,416 | 178 | [**35**](bugs/slow-link-to-store-jams-farm.md) |

That run's check took so long that my script gave up on the three runs behind it, at a cost of about 10 core-hours. So 1,500 has two sound runs and not three. All of this took 112 core-hours.

## Faults

These are at 1,000 a second on C, the highest rate at which no task had been missed. Each was tried once, 5 or 6 s into a run of 28 or 32 s. The master's two shared a run, 14 s apart.
A *loss of power* killed the machine's programs without closing their connections, and dropped the unsynced writes of the store, the master and etcd. It did not restart the kernel. The node and the master were cut off first, so that they fell silent.

The times are those of the other nodes' tasks that were due during the fault. With no fault they were about 160 ms, with a p99 of 520 to 590.

| Fault | What the farm did | Typical, p99, worst, ms | Never begun | Errors |
|---|---|---|---|---|
| A node loses power | Marked dead after 4 to 5 s. `fence --is-off` came at 12 s, and its locks were free 0.5 s later | 468, 14,702, 19,952 | 208 | 0 |
| A node is cut off for 10 s | Marked dead after 4 to 5 s. It joined again, and its locks were free, within 3 s of the mending | 160, 729, 6,543 | 0 | One `EIO`, on that node, for a file that it had not synced |
| A master and its etcd are cut off for 5 s | Its shards granted elsewhere within 1.7 s, and went back within 4 s of the mending | 563, 2,308, 3,419 | 0 | 0 |
| They lose power for 4 s | Within 2 s, and back 0.8 s after its start | 575, 2,640, 4,464 | 0 | 0 |
| The store loses power for 5 s | It recovered 161 MB of log in 0.6 s, and every node had it again 0.6 s later | 12,714, 21,385, 24,625 | 7,846 | 0 |

- **What a node costs depends on what it holds.** While the first was away, the others' rate sank steadily from 980 to 200 a second, as 1,971 tasks on 94 nodes stuck for over 3 s in their tiles. It probably had pages of a frame, or was one's host. The farm then did about 1,550 a second until the run ended.
  The second cost almost nothing. With no agent or watchdog, the first wait is as long as the operator takes.
- **The store's return was slow.** For 6 s after it the farm did under 400 tasks a second, and then about 900, so it never caught up. That run's volume was on a loop device, which could drop unsynced writes but is slower: the typical task took 1 s before the fault. The 6 s were not traced.
- **The promise of 30 s.** In these runs no phase of a task, and so no call, took over 15.4 s.
- **What the load cannot see.** It checks what was synced, what another node reads, and the lines of the logs, but a killed process may lose its own. It does not watch the locks' modes, so two holders would show only as a wrong answer.

## Healthy machines

[Nodes on the servers' machines](bugs/nodes-beside-servers-are-fenced.md) were not fenced this time, even on the worse links. The one on the store's machine was marked as lagging 11 times, which only moves its hosting.
Under load, the masters marked nobody dead but the two nodes that were struck.

## After the work on crowds

### The questions

These too were written down before any machine was started. One machine has no link to fill, and its round trips take microseconds, so it cannot answer them.

1. Does the peak hold now: 2,000 tasks a second, with a p99 under 1 s? Release 0.7.0 runs in turn on the same machines, since machines differ twofold.
2. What does an append to the shared log take, now that it has [fewer round trips](round-trips-of-an-append.md)? It was 60 ms.
3. How soon does the farm catch up after the store loses power?

They are about 96 nodes, so the farm is as large as last time, and no larger.

### The answers

1. **The peak does not hold, and the rate is no better than 0.7.0's.** The farm did 1,608, 1,521 and 295 tasks a second, and 0.7.0 did 1,615, 1,541 and 1,409. So the gain over 956 to 1,240 is the machines'.
2. **An append takes 26 to 42 ms, where 0.7.0's takes 44 to 55,** and 69 in the bad run. With its queue, the median fell from 512 to 1,379 ms to between 82 and 375. The wait moved to the tile and the shared directory.
3. **After the store's return, the farm stands almost still for 5 to 17 s more,** and 0.7.0 did for 8. At 500 a second the median was under 1 s again 21 s after the return. At 1,000 the farm never caught up, and **25 calls failed.**

The build was a release of bcd0a873, guided by the committed counts, which were not renewed for it. Release 0.7.0 was built the same way. The farm was set up as above, with a new volume for each run, and the load timed the shared log's `open`, `write` and `close` apart.
No run had a wrong answer or a hung process. `fsck` found all nine volumes clean, though seven nodes were still unmounting from one. All this took 60 core-hours. No lower rate was run without a fault.

### Where the time goes

Each column is one run of 15 s at 2,000 a second. The two builds ran in turn, the new one first. No call failed.

| | New | New | New | 0.7.0 | 0.7.0 | 0.7.0 |
|---|---|---|---|---|---|---|
| Done each second | 1,608 | 1,521 | **295** | 1,615 | 1,541 | 1,409 |
| Never begun | 1,906 | 2,988 | 21,065 | 1,730 | 2,538 | 4,080 |
| A task, ms: typical, p99 | 2,337, 8,578 | 2,202, 8,836 | 8,836, 17,961 | 2,268, 8,578 | 2,337, 8,329 | 3,049, 9,655 |
| Behind earlier tasks | 620, 6,940 | 344, 6,448 | 1,525, 13,592 | 625, 6,980 | 599, 6,452 | 1,035, 7,336 |
| Textures | 25, 507 | 34, 315 | 207, 2,373 | 24, 659 | 29, 527 | 32, 669 |
| Tile | 453, 3,287 | 359, 2,135 | 3,692, 15,475 | 304, 2,683 | 191, 2,532 | 135, 1,914 |
| Publish | 340, 1,494 | 340, 1,977 | 224, 2,597 | 103, 875 | 62, 555 | 38, 301 |
| The shared log's `write`, with its queue | 82, 639 | 207, 1,382 | 375, 2,268 | 512, 1,323 | 933, 1,899 | 1,379, 2,158 |
| The same alone: typical, mean | 22, 26 | 33, 42 | 37, 69 | 43, 44 | 45, 50 | 48, 55 |
| For each task: calls to hosts, and ms each | 21, 37 | 21, 34 | 36, 111 | 21, 33 | 21, 27 | 21, 21 |
| Locks | 37, 7 | 31, 8 | 85, 45 | 38, 10 | 32, 8 | 27, 10 |
| Reads of the disk | 2.9, 42 | 3.0, 32 | 8.0, 138 | 3.0, 35 | 2.9, 30 | 3.1, 24 |
| The store's link, MB/s: out, in | 290, 223 | 280, 216 | 171, 101 | 313, 224 | 302, 225 | 292, 210 |
| Out with bare sockets just before, with two thirds as much in | 398 | 439 | 353 | 431 | 402 | 461 |
| A bare round trip to the store, mean ms | 31 | 26 | 83 | 23 | 20 | 15 |
| The store's 8 cores: busy, taken by their host | 3.6, 0.4 | 3.4, 0.9 | 2.0, **3.6** | 3.6, 0.4 | 3.5, 0.3 | 3.3, 0.3 |

An append *alone* is counted from its start, or from the end of the node's append before it if that is later.

| The new build | First run | Second | Third |
|---|---|---|---|
| The limit, tasks a second: the bare link, at 180 kB out for each | 2,200 | 2,400 | 2,000 |
| Half, 90% and the last of the nodes had finished, s | 16.4, 16.6, 16.9 | 17.0, 17.2, 17.5 | 18.9, 19.3, 20.0 |
| All cores: busy, stolen, nothing to run | 30, 5, 66% | 29, 10, 61% | 18, 15, 67% |
| A task's mean ms: all, running, queued for a core | 2,746, 3.5, 3.5 | 2,540, 3.0, 4.3 | 10,489, 4.2, 6.8 |
| Asleep for: the node's answer, a directory's lock, a page, a log's lock | 45, 29, 18, 7% | 38, 30, 15, 15% | 40, 38, 16, 2% |
| The store's disk: busy, MB/s written | 64%, 428 | 74%, 414 | 50%, 107 |

**Why the last were last.** There is no long tail: the last node ends 0.3 to 0.8 s after the 90%. The last tenth had fewer tasks than the mean, and their loops were queued for a core twice as long.

### What stands in the way

- **The store's link has no room.** It carried 64 to 73% of what large bare calls do, and a bare round trip rose from 3 ms to about 30. The store answers a read in 0.06 ms, and the node waits 32 to 42.
  A task has 21 calls to hosts, many of which wait for that link. A quicker log only lets more tasks queue elsewhere.
- **The cold start is never made up.** No task ended in the first second, and 64 and 892 in the next. From the eighth second the first run did 2,030 a second, so its backlog hardly shrank.
- **Load still makes more work.** In the third run the store's host took 3.6 of its 8 cores, and the other machines lost 15%. A task then needed 188 lock requests in place of about 50, and 8 reads in place of 3. No task ended for 5 s.
  Release 0.7.0 met no such minute, so this does not compare the two.

### The store loses power

The power went 12 s into a run of 45 s, and the store was ready 6 s later. The volume was on the slower loop device, which carried about 1,000 tasks a second. Each is one run.

| | New, 500 a second | New, 1,000 | 0.7.0, 1,000 |
|---|---|---|---|
| The typical task before, ms | 300 | 2,500 | 2,000 |
| Under 70 tasks a second after the return, s | 5 | **17** | 8 |
| Tasks a second after that | 850 | 800 | 850 |
| The median is under 1 s again, s after the return | 21 | Never | Never |
| The whole run: typical, p99, ms | 1,791, 16,437 | 15,042, 34,416 | 10,243, 27,983 |
| Never begun | 54 | 22,177 | Not comparable |
| Calls that failed | 0 | **25, with `EIO`** | 3,852 |

My rig's disk of 8 GiB filled near the end of the run of 0.7.0. Nearly all of its errors that I saw were `ENOSPC`, and they ended most of its processes.

**The standstill is at the shared log, and its cause is not found.** This is from the run of 17 s:

- Every node had the disk again within a second of its return, and none was marked dead.
- Twelve seconds later, 3,797 of the 4,000 processes were in the log's `open`, on all 96 nodes, and 109 in its `write`.
- Appends that had begun as the power went ended singly: about 38 in 15 s, each on a different node. So something served one every 0.4 s.
- The failed calls were on one node, and those that I saw were appends to that log. It was one of the three busiest hosts, and its appends had queued for 4.5 s even before the fault. They failed 15 to 19 s after the store's return.
- The standstill ended in the second in which the masters took back their mark from a lagging node, which moves hosting. The run of 0.7.0 had no such mark.

It has no script yet. The simulator could try it: a log with many keepers and readers, and a disk that is away for 6 s.
