+++
topic = "speed"
about = "a task's events since syncs wait for the masters, the store's bytes, and what stands in the way of fewer wakes"
+++

# What a note costs, and the wakes that are left

**Conclusion.** [Syncs that wait](noting-the-disks-marks.md#syncs-that-wait) add about ten packets to a task. [The commit at each close](what-close-and-appends-confirm.md) adds nothing to this job, which syncs first.
No cheaper exact form was built, and **a task has no fewer wakes than before**. Only [the notebook's priority](bugs/notebook-waits-its-turn.md) changed.

## A task's events

These are of the outside load, on eight nodes and four crowded cores, at 100 and at 160 tasks a second, one run each. The later build is `quick`, which makes more switches by being slower.

| For a task | 0.7.0 | With the fixes |
|---|---|---|
| Packets | 53.0, 47.5 | 62.7, 58.8 |
| The store's flushes that only ask for its position | 0 | 1.0, 1.0 |
| Switches of the masters | 5.8, 4.6 | 27.3, 25.0 |
| Of the nodes' loops | 91, 88 | 105, 103 |
| Commits | 4.3, 3.9 | 4.1, 3.8 |
| FUSE requests | 58.8, 57.1 | 58.7, 57.7 |
| Calls to hosts | 9.8, 10.1 | 10.1, 10.9 |

Each of two syncs asks two masters, which is eight packets. The tile's asks the store first, which is two. A note that is written alone takes five switches of its master: the loop twice, the thread, the write and the flush.

## Each part at the peak

One run on 96 nodes changed a switch every 2 s (d80880e2). **It [fell behind](why-the-peak-is-unsteady.md#a-long-run), so it compares no times.** These are medians of five or six slots, and twelve in the first row.
The last column is each setting's best slot, and only a hint. Processor time was 11.7 to 12.4 ms a task in all but the last row, which had 13.7.

| | Exact | Packets | Switches | Least median, ms |
|---|---|---|---|---|
| As it is | Yes | 59.9 | 200 | 73 |
| No notes | No | 51.1 | 188 | 40 |
| One master is asked | No | 55.9 | 193 | 54 |
| The tile does not ask the store | No | 60.0 | 212 | 56 |
| Masters write nothing | No | 61.3 | 201 | 49 |
| The store writes no receipt | No | 61.8 | 208 | 59 |
| The notebook's thread in real time | Yes | 59.7 | 208 | 62 |
| That, and the master's loop | Yes | 63.4 | 208 | 59 |
| A batch of the log at most each 1.5 ms | Yes | 58.4 | 191 | 54 |
| Writes from 32 KiB go past the log | Yes | 65.4 | 230 | 79 |

Three runs of 8 s, in turn with release 0.7.0, had all the fixes. But they also had [a rule for hosts that lost](why-the-peak-is-unsteady.md#the-start), so they may overstate the cost.

| | 0.7.0 | d80880e2, with that rule |
|---|---|---|
| Processor, ms a task | 12.8, 12.7, 12.8 | 13.8, 13.8, 13.2 |
| Median, ms | 58, 83, 69 | 125, 195, 115 |
| p99, ms | 287, 385, 517 | 565, 783, 582 |

## Cheaper forms

| Option | Would save | What stands in the way |
|---|---|---|
| `O_DIRECT` for the notebook | Nothing: 0.21 and 0.18 ms a write, against 0.22 and 0.18, with two sleeps either way | |
| A host's answer gives the store's position | Two packets | An answer can be older than the sync, and another node's commit can lie between. It would hold only for a tile whose pages have stayed. Not built |
| One master relays to the second | Four packets, less two for each batch | Masters have no links for that, and it adds a trip. Not built |
| The store has its batches noted, and holds back only a sync's answer | Up to ten packets, less four for each batch. The peak has 0.2 to 0.6 batches a task | The store knows neither the view nor the masters. Not built, and the form to try next |
| One master is enough | Four packets | A start after a crash of everything would need all three |

## The store's bytes

In that run the job wrote about 100 kB a task, and the nodes 133, with whole pages and both copies of each record. The store's log wrote 114 kB, its checkpoints 89, and long writes 22. The disk counted 268 in all.
So nearly all the excess is that short writes go there twice.

Sending writes of 32 KiB or more past the log, by the path that long ones have, cut the store's threads from 308 kB a task to 260, on five nodes (four slots each). But flushes rose from 13.3 to 16.2.
At the peak it showed no saving of bytes, and flushes rose from 0.6 to 1.4. Each tile then waits for its sums' batch and a forced write of its own. Writing once needs a log that is itself the data's home, which is a new format.

## The other wakes

One node's system calls were traced for 31 tasks. A task made 447, of which 77 were `epoll`. The shares are of the daemons' samples, in one profile of eight nodes.

| Suspect | For a task | Share |
|---|---|---|
| Looks at callers in `/proc` | 28 reads | 2.8% |
| The lists of inodes and authors at risk, which a mapping could replace | 23 writes | 0.4% |
| Reading the sockets' meters | 15 calls | 0.05% |
| Setting the timer | 6 calls | 0.07% |

The rest are the kernel's 59 requests, [which exactness needs](a-cheaper-wake.md#why-there-are-no-fewer-requests), and the answers that they wait for.
FUSE over `io_uring` was not tried: this kernel has `fuse.enable_uring` off.
