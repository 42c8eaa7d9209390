+++
topic = "speed"
about = "release builds are optimised for committed counts; huge pages, fixed addresses and spinning gained nothing"
+++

# A guided build

**The problem.** On 96 nodes at 700 tasks a second, 6222ede's nodes woke 181 times for a task. A wake cost 68 µs, and about 37 of those were in our own code,
where a request takes 3.5 in a tight loop. No function had 1%. So a node wakes with cold caches, and how its code is laid out should matter.

## How it was measured

Whole runs differ by a fifth from minute to minute, which had hidden such gains before. So one farm ran six variants at once, each on 16 of its 96 nodes, shuffled for each run (8483ebb8, 6feff5c4).
Each figure is the median node's processor time on its main thread, in ms for a task. Every answer was right. Compare only within a column.

| | Run 1 | 2 | 3 |
|---|---|---|---|
| As it was | 16.6 | 14.0 | 15.5 |
| At fixed addresses | 15.4 | 14.3 | 13.7 |
| That, with huge pages for the heap | 15.0 | 12.8 | 14.4 |
| That, with huge pages for the code | 14.0 | 12.3 | 13.4 |
| That, with both | 14.8 | 13.2 | 12.3 |
| At fixed addresses, and polling for 25 µs before each sleep | 18.6 | 17.2 | 17.8 |

Nearly half of the program's calls go through a table of addresses. *Direct* builds have no such table, and all guided ones here are direct too.

| | Run 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|
| As it was | 14.8 | 13.9 | 13.4 | 13.5 | 12.1 | 13.1 |
| Direct | | 13.6 | | 11.8 | | 12.3 |
| Direct, with huge pages for the code | 14.5 | 14.3 | 12.1 | 11.7 | 11.8 | 12.5 |
| **Guided** | 12.1 | 11.9 | 10.7 | 10.6 | 10.7 | 10.7 |
| Guided, with huge pages for the code | 12.1 | 11.1 | 10.5 | 10.5 | 9.0 | 10.7 |
| That, and for the heap | 12.2 | | 9.0 | | 10.1 | |
| For the code only, at fixed addresses | 11.5 | | 11.0 | | 10.7 | |
| For the code only, with fat link-time optimisation | | 12.7 | | 13.7 | | 11.8 |

**Guidance saves about a sixth, and nothing else is clear of the noise beside it.** So it alone shipped, and addresses stay random. Direct calls [came later](a-cheaper-wake.md).

At the whole peak, in turn, 8b36a903 took 17.4, 15.8 and 14.9 ms a task unguided, and 12.9, 15.7 and 13.5 guided.
Its p99 was 6,975, 3,640 and 2,015 ms, against 352, 8,836 and 1,294. The machine's host was busy during the last two guided runs.

**My wrong guesses.** I expected most from huge pages, since a virtual machine pays twice for each miss of its page tables. I expected fat link-time optimisation to add to guidance,
and it undid most of it; I did not find out why. And I expected polling to catch a caller's next request. It saved only a fifteenth of the wakes.

## Where the counts live

| Option | Cost |
|---|---|
| Train in every release build | The build takes 254 s and not 137, needs root, FUSE and etcd, and is never the same twice |
| Commit the counts (chosen) | A file of 5 MB, which goes stale |

Stale counts cost only speed. The compiler ignores those of a function that has changed, and all of them after a change of dependencies, version or compiler, which alters every name.
So run `make guide` before a release, and before timing one commit against another.
It trains on `bench render`, a tree of source files and a stream. Code that those never reach is left out of the file, so it is optimised as usual and not as if it were cold.

## Reasoned about, and not built

**TLS records of our own**, with rustls only for the handshake. A byte that is read would be copied once and not three times. By the profile that is about 3% of a task,
which does not pay for owning such code. They have [since been measured](records-in-shared-buffers.md).
