+++
topic = "speed"
about = "fresh memory, the job's start and the store's disk each move the p99; two cures for the start gained nothing"
+++

# Why the peak is unsteady

**Conclusion.** Three things move the p99 of one build. Memory that the virtual machine has never touched costs ten times as much. The job's start fills the cores, so a little more work there is a much longer queue.
And in a long run the store's log became three to six times slower, while cores were idle. **No cure was found.**

All this is one sitting on an idle machine of 32 AMD EPYC cores, with 96 nodes, the outside load and guided builds. Every answer was right, and only the long run missed tasks.
d80880e2 has the switches and the driver. Each 2 s, that read the machine's counters, and timed a fixed hash and the touching of 4 MiB.

## Fresh memory

Nodes and store put about a gigabyte a second into the page cache. These are release 0.7.0's runs, in their order. Between the second and the third, nearly all memory was touched, and the other trials ran.

| | Touching a page, µs | Processor, ms a task | Median, ms | p99, ms |
|---|---|---|---|---|
| The machine's first, of 10 s | 18 to 22, after the first sample | 14.8 | 240 | 855 |
| Its second, on the first's pages | 1.6 to 3.7 | 13.0 | 118 | 549 |
| Three of 8 s | Not printed | 12.8, 12.7, 12.8 | 58, 83, 69 | 287, 385, 517 |

Touching 116 GiB took 880 s of processor time, and 271 s the second time. The host took only 1.8% of the cores in the first run, and 3.9% in the second, so stolen time does not show this.
A machine's first run, and any run that is longer than all before it, should therefore be compared with no other.

## The start

In those last three runs, the p99 of the first 2 s was 363, 458 and 702 ms, and that of the last 2 s was 102, 160 and 156.

One cluster then started 18 new jobs of 2 s. The figure is the 400th slowest task, which would be the p99 of 20 s if no later one were slower. In brackets is the processor's ms for each task that ended within the 2 s.

| In turn | ms |
|---|---|
| As it is | 330 (15.7), 394 (14.9), 349 (15.1), 647 (18.8), 901 (22.7) |
| A host goes first after 100 calls in 50 ms, and not at its next beat | 747 (18.9), 561 (17.3), 478 (16.1), 770 (21.2), 687 (18.7) |
| All the store's loops are in use before the start | 425 (17.5), 350 (15.7), 410 (16.8), 437 (17.4) |
| Both, and masters in real time | 306 (16.2), 413 (16.1), 501 (17.6), 535 (18.1) |

So one build's start varies by nearly three to one. Stolen time, at 0.2 to 3.7%, does not explain it, and I did not find what does. Later starts were slower, on a cluster that had more behind it.

**My wrong guess** was [a busy host's priority](a-busy-host-goes-first.md). It can come half a second late, by the chance of a timer, and that half second is the worst. The rule that cures this (4a4e3ab4) showed no gain, and a worse median, so it was reverted.
Presumably it also promotes frames' hosts, which then batch less. That was not counted. The store's loops may be worth another trial: none of their four starts was bad, but none beat the best without them.

## A long run

This ran for 134 s on touched memory, and missed 6,764 tasks. Each column is 10 s, with the mean of its slots of 2 s.

| From, s | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p99, s | 0.20 | 0.16 | 0.15 | 0.81 | 3.6 | 10.6 | 7.4 | 1.0 | 0.23 | 4.5 | 16.5 | 18.3 | 10.8 |
| A batch of the store's log, ms | 1.0 | 1.0 | 1.1 | 2.6 | 4.5 | 3.7 | 3.8 | 1.6 | 1.8 | 3.9 | 6.1 | 4.9 | 3.7 |
| Processor, ms a task | 12.2 | 11.9 | 11.8 | 11.8 | 14.4 | 11.6 | 11.3 | 11.1 | 12.5 | 14.1 | 14.4 | 12.4 | 13.0 |
| Stolen, % | 0.3 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 1.0 | 0.5 | 0.5 | 0.2 | 0.2 |

Over 65 slots, the p99's rank went with a batch's time (0.72), and not with the processor's (0.13), stolen time (-0.20), a page's cost (0.08) or the hash's (-0.10). No page was reclaimed, and a quarter of the cores' time was left over.
So the farm seems to have waited for the store's disk, which was offered about 500 MB/s. [Fewer bytes](what-a-note-costs.md#the-stores-bytes) would be the cure.

**That is not proved.** A backlog also makes batches longer, and the disk was not timed by itself. The run changed [its switches](what-a-note-costs.md#each-part-at-the-peak) every slot, and one of them may have set a backlog off.
The trial before it had also been ended for time, and had left files on that disk. The next trial should be a plain long run, beside one with the store in memory.
