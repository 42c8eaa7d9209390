+++
topic = "speed"
about = "no scheduling of our own threads gained; writing appends at once did, at a price, and was not kept"
+++

# Scheduling, and groups of appends

**Conclusion.** Nothing here was kept. The aims were cheaper wakes in the main job, 93,000 appends a second and 45,000 creates, and all three were missed.
Even with no wait for any commit, 96 nodes on 32 cores made at most 41,000 appends a second. So commits are not what keeps `append` from its aim.

## Scheduling

Runs differ too much to compare, so one run changed its settings every 1.5 s, in a random order, after the cold start. These are of 3afcd8d6, guided, on 48 nodes and 16 cores.
The first run had five slots for each setting, at 950 tasks a second, and the second had ten, at 1,020. Each figure is the median of a setting's slots.

| | Processor, ms a task | p50, ms | p99, ms |
|---|---|---|---|
| As it is | 11.3; 10.0 | 33; 21 | 86; 55 |
| Nodes' loops push others aside when they wake | 10.8 | 23 | 55 |
| Their slice is 0.1 ms | 11.5 | 21 | 80 |
| It is 20 ms | 10.4; 10.3 | 21; 19 | 59; 46 |
| They run on any core | 11.3 | 21 | 65 |
| Masters in real time | 10.7; 10.0 | 21; 21 | 54; 51 |
| That, and slices of 20 ms | 10.3 | 23 | 70 |

**My wrong guess** was that the first run had shown a gain for long slices. The second did not repeat it. The cold start, which sets the p99, was not compared.

One such run of 82 s on 96 nodes, unguided, fell up to 23 s behind and missed 6,770 tasks, so it compared nothing. Two more of its settings were costly: two cores for each node (18 ms a task), and a store and masters that wait their turn (21).
But the usual setting took 16 there too, and I did not find out why. A long run at the peak with no such changes is still to be made.

## TCP

In an unguided profile of 48 nodes, sending was 8% of all samples, of which 3 went on waking the receiver, and receiving was 2%. Nearly a quarter of all segments are bare acknowledgements, but those that a read sends cost 0.7%.
A short read already spares the read that would end in `EAGAIN`. Reno and BBR, side by side on 6 nodes of a busy machine, both took 18.7 ms a task.

[The packets](spares-and-tips.md) to or from a host that nobody waits for are a log's close and the news of its commit, which are 2 of a task's 58. By reasoning, little else passes between those two nodes for them to ride on. That was not built.

## Appends

A group's leader waits for the commit that the last append awaited. By reading, the host's own append can make that a commit which has not begun, and so [an append takes four](what-limits-a-busy-host.md#what-is-left).
I did not get a simulator's story to show that.

Thousands a second, unguided, in runs of 3 s, or 1.6 s on the right. Every answer was right. The last run of each on the right was slow for all three, on a shared machine.

| | 96 nodes, 4 programs each | 48 nodes on 16 cores, 4 each | The same, 1 each |
|---|---|---|---|
| As it is | 27.7, 30.7, 30.3 | 22.4, 21.7, 13.7 | 25.1, 21.4, 9.6 |
| A leader waits only for a commit that has begun | 26.8, 31.9, 32.3 | 21.6, 18.3, 17.1 | 25.8, 29.5, 9.4 |
| That, with three couriers | 30.4, 33.2 | | |
| Both, with no look at the caller's stack (unsafe) | 29.6, 33.8 | | |
| Both, with no wait for a commit (unsafe) | 31.8, 40.8 | | |
| A leader waits for no commit, and writes its turn's appends at once | 31.3, 32.6 | 24.8, 11.6, 22.6 | 35.5, 37.0, 14.7 |

Three couriers took `hotdir` from 30.1 and 35.3 to 33.6 and 36.0. But a host promises to take at most two cores in real time.

**Writing at once is the one clear gain, and is less code.** It has two costs.

- At the main job's 2,000 appends a second, each made 0.18 write requests in place of 0.11, and took 0.53 ms of processor in place of 0.50. In one pair of runs of `render` on 48 nodes, the counts were alike, and the p99 was 278 ms against 179.
- By reading, a host whose disk has stalled would take every node's append, and not just one group's. More failed calls would then [be seen late](bugs/failed-write-is-seen-late.md).

The next thing to try is to write at once only while groups are large and the commit under way is young.

The switches and the script for scheduling are in 30fb3105, and writing at once is in 953d8b0f.
