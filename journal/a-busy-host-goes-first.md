+++
topic = "speed"
+++

# A busy host goes first

**The problem.** At the peak, the output directory's host ran 46% of the time and waited for a core 42%. Every node's
creates, renames and unlinks waited with it, inside the kernel's lock on that directory.

**A wrong guess.** I had tried the highest niceness, seen the host still wait a quarter of the time, and put the matter
down to nodes that share a machine. But a render node's cores are always full, so the same holds on a real farm. And
niceness was the wrong tool: it sets a thread's share, not its place in the queue.

**Options**, with 96 nodes on one 32-core machine, at the peak for 10 s, set from outside, without link-time
optimisation. The very first run was on untouched memory.

| | Processor, ms a task | p50, ms | p99, ms |
|---|---|---|---|
| As it was | 16.0, 13.4, 13.4, 13.3, 13.1, 13.5 | 1,545, 240, 168, 255, 189, 195 | 5,841, 1,083, 695, 1,116, 907, 881 |
| Every node and master in real time | 18.5, 18.7, 18.6 | about 3,000 | 8,578, 8,086, 8,086 |
| Only the busiest nodes, and the masters | 14.7, 14.0, 14.1 | 240, 88, 90 | 1,639, 716, 517 |

So a node takes the lowest real-time priority only while it hosts 2,000 calls a second, and only with four cores or
more. It then waits 2% of the time. As built, alternately, for 16 s:

| | Without | With |
|---|---|---|
| 600th slowest task, ms | 307, 217, 210 | 182, 184, 195 |
| p99 after the first 4 s, ms | 343, 200, 215 | 116, 131, 178 |
| Processor, ms a task | 11.6, 11.3, 11.3 | 11.7, 11.5, 11.5 |
| `hotdir`, creates/s | 21,820, 23,970, 22,604 | 26,498, 26,150, 23,362 |
| `append`, lines/s | 38,058, 38,165, 39,217 | 41,574, 45,405, 41,120 |

It costs a little processor time, because a host that never waits has less to batch. In an earlier, noisier sitting
the 600th slowest was no better with it (2,398, 646, 354 against 4,100, 301, 406).

**Tried again, and still not kept:** no address randomisation, and huge pages for the heap. Beside runs with neither
(12.0 to 12.6 ms a task) they gave 12.2 to 12.6, and 12.0 to 12.6.
