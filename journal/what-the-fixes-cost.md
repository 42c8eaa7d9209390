+++
topic = "speed"
+++

# What the fixes cost

Every run of each comparison, newest first. [what-the-cures-cost.md](what-the-cures-cost.md) has a later one, and [performance.md](../docs/performance.md) describes the workloads.
**Each figure is true only of the commit that it names.**

## From 5eb8357 to c03de01

**By the medians, all the fixes from 5eb8357 to c03de01 cost 53% of the tasks a second at the peak, 34% of `render`'s, 43% of `hotdir`'s creates and 69% of `append`'s lines.
c03de01 missed 41 to 45% of the peak's tasks in all three runs, where 5eb8357 missed 20% in one.**
The builds took turns three times, with 96 nodes on 32 cores and no warm-up. No run had a wrong answer, an error, a hang or a member marked dead, and no node logged an error.
The host was busiest in each build's first turn. Of the four rates, only `hotdir`'s ranges overlap: 5eb8357's worst run was just below c03de01's best.

| | 5eb8357 | c03de01 | Ratio of medians |
|---|---|---|---|
| The peak, for 20 s: tasks/s | 1,348, 1,980, 1,963 | 861, 952, 927 | 0.47 |
| The peak: tasks missed | 7,864, 0, 0 | 17,929, 16,210, 16,724 | |
| The peak: p50, ms | 4,097, 287, 115 | 7,850, 6,975, 7,184 | 25.1 |
| The peak: p99, ms | 12,976, 2,709, 549 | 18,500, 16,930, 17,438 | 6.44 |
| The peak: longest task, ms | 17,438, 6,383, 1,500 | 22,753, 20,822, 21,447 | 3.36 |
| `render`: tasks/s | 1,288, 1,710, 1,704 | 1,137, 1,120, 1,097 | 0.66 |
| `render`: p99, ms | 675, 549, 488 | 806, 760, 806 | 1.47 |
| `hotdir`: creates/s | 14,608, 23,921, 23,355 | 6,674, 14,768, 13,367 | 0.57 |
| `hotdir`: p99, ms | 58, 38, 46 | 233, 102, 99 | 2.22 |
| `append`: lines/s | 19,078, 22,097, 31,376 | 5,221, 7,001, 6,938 | 0.31 |
| `append`: p99, ms | 58, 53, 41 | 385, 295, 270 | 5.55 |
| Seconds that the cores waited for the host, in a turn of about 85 s | 143, 56, 24 | 94, 13, 9 | 0.23 |

This has not been profiled. The peak's rate is higher than 9349bc0's below, perhaps because [crowded nodes now rest between searches](bugs/crowded-machine-collapses.md), but those two builds were not run in turn.
The loss in `append` looks smaller than ae57eeb's below mostly because 5eb8357 was slower this time, so it is no sign of a gain.

## From b241d8f to 9349bc0

**The fixes from b241d8f to 9349bc0 cost the peak a further 44% of its tasks a second, and 9349bc0 missed over half of them.** Flat out, with fewer processes, the rates did not change.
The builds took turns three times, and no run had a wrong answer, an error, a hang or a member marked dead. The host was busy in b241d8f's first turn.

| | b241d8f | 9349bc0 | Ratio of medians |
|---|---|---|---|
| The peak, for 20 s: p99, ms | 21,447, 13,766, 13,365 | 18,500, 18,500, 17,961 | 1.34 |
| The peak: tasks missed | 29,053, 10,755, 9,705 | 23,296, 21,435, 21,076 | 1.99 |
| The peak: tasks/s | 343, 1,213, 1,277 | 628, 685, 725 | 0.56 |
| `render`: tasks/s | 1,094, 1,052, 1,165 | 1,085, 930, 1,104 | 0.99 |
| `hotdir`: creates/s | 13,270, 11,943, 12,870 | 11,946, 13,262, 14,692 | 1.03 |
| `hotdir`: p99, ms | 71, 65, 62 | 133, 108, 99 | 1.65 |
| `append`: lines/s | 6,427, 6,676, 7,259 | 6,164, 6,543, 7,243 | 0.98 |
| `append`: p99, ms | 201, 189, 173 | 278, 295, 247 | 1.47 |
| Seconds that the cores waited for the host, in a turn | 151, 32, 19 | 11, 40, 18 | 0.55 |

This has not been profiled. One suspect is that a busy node now [looks at the machine's threads more often](bugs/long-queue-outlasts-deadline.md), which 96 nodes on one machine each do.

## From 5eb8357 to ae57eeb

**By the medians, ae57eeb does under a quarter of 5eb8357's appends to one log, about a third fewer `render` tasks flat out, and over a quarter fewer creates in one directory.
A task at the peak takes 43% more processor time. It missed 21 to 27% of the peak's tasks in all three runs, where 5eb8357 missed 7% in one.**
The two builds took turns three times, with 96 nodes on 32 cores and no warm-up. Their ranges overlap in no figure of speed or processor time, and the host was busiest in one of 5eb8357's turns.
No run had a wrong answer, an error, a hang or a member marked dead.

| | 5eb8357 | ae57eeb | Ratio of medians | The same for 88de691 |
|---|---|---|---|---|
| The peak, for 20 s: p99, ms | 2,553, 907, 7,400 | 12,598, 12,976, 14,179 | 5.08 | 1.65 |
| The peak: longest task, ms | 6,575, 2,790, 14,604 | 18,500, 19,055, 19,627 | 2.90 | |
| The peak: tasks missed | 0, 0, 2,894 | 8,352, 9,324, 10,903 | | 2.52 |
| The peak: tasks/s | 1,935, 1,987, 1,615 | 1,320, 1,293, 1,225 | 0.67 | 0.89 |
| The peak: processor time for a task, ms | 17.2, 15.8, 16.9 | 23.3, 24.2, 25.0 | 1.43 | 1.11 |
| `render`: tasks/s | 1,801, 1,580, 1,622 | 1,150, 1,107, 988 | 0.68 | 0.75 |
| `render`: processor time for a task, ms | 17.7, 19.6, 18.9 | 27.8, 29.1, 31.8 | 1.54 | 1.31 |
| `hotdir`: creates/s | 24,598, 20,678, 16,276 | 14,978, 15,081, 13,601 | 0.72 | 1.08 |
| `hotdir`: processor time for a create, ms | 0.92, 1.00, 1.10 | 1.58, 1.59, 1.67 | 1.59 | 1.14 |
| `append`: lines/s | 31,204, 28,598, 27,420 | 6,967, 6,408, 6,332 | 0.22 | 1.36 |
| `append`: processor time for a line, ms | 0.70, 0.77, 0.78 | 2.10, 2.22, 2.33 | 2.87 | 0.78 |
| Seconds that the cores waited for the host, in a turn of about 85 s | 12, 36, 119 | 13, 18, 33 | 0.49 | 0.92 |

The last column compares 88de691, which lies between the two, with 5eb8357 in an earlier sitting on a busier host; `git show ae57eeb:docs/performance.md` has those runs.

Processor time is the whole machine's, with the load's own start and its check afterwards. At the peak it is divided by the 40,000 tasks expected, less those missed.
The cost has not been profiled. The likely cause of the loss in `append` is that a log's growth now [waits for every node that has it open](bugs/append-position-is-wrong.md), even if only for writing.

## From 49bafaa to 18e4d50

**The fixes at the kernel's edge cost `render` about a quarter more processor time, and `hotdir` about half more. The peak no longer fitted in the machine.** 18e4d50 was run
against 49bafaa four times in turn, with 96 nodes on 32 cores. No run gave a wrong answer or an error. The three that missed tasks had the busiest host.

| | 49bafaa | 18e4d50 | Ratio of medians |
|---|---|---|---|
| The peak, for 20 s: p99, ms | 5,671, 408, 233, 313 | 3,978, 1,184, 5,346, 9,374 | 12.9 |
| The peak: tasks missed | 1,484, 0, 0, 0 | 501, 0, 0, 5,628 | |
| The peak: processor time for a task, ms | 15.5, 12.0, 12.0, 11.7 | 14.9, 13.6, 15.5, 16.9 | 1.27 |
| `render`: tasks/s | 1,455, 1,971, 2,375, 2,384 | 1,734, 1,942, 1,560, 1,546 | 0.76 |
| `hotdir`: creates/s | 19,788, 24,376, 24,183, 24,646 | 18,074, 19,456, 24,542, 17,133 | 0.77 |
| `hotdir`: processor time for a create, ms | 0.73, 0.68, 0.68, 0.64 | 1.06, 1.00, 0.85, 1.05 | 1.51 |
| `append`: lines/s | 21,627, 34,171, 35,601, 33,404 | 31,583, 34,306, 31,010, 27,727 | 0.93 |

The cost has not been profiled. The newer fixes add a request for attributes to each create, a look at `/proc` to each append to a hot log, and a round trip to each
group of appends while the log has a reader. A build between the two, d0324bb, [collapsed in one run of three](a-hostile-user.md); that has been mended.

## From 49bafaa to 6de2d30 and 5e50f21

**These fixes cost `render` about a tenth more processor time, and `hotdir` about a third more.** Two builds were each run against 49bafaa, three
times in turn, with 96 nodes on 32 cores. The second comparison had a very busy host, on which both builds missed tasks at the peak in every run.
No run gave a wrong answer or an error. Only the cost to `hotdir` is clear of the noise in both. Its likely cause is that a hot
directory's [times are now exact](exact-times-in-a-hot-directory.md).

| | 49bafaa | 6de2d30 | Ratio of medians | 49bafaa | 5e50f21 | Ratio of medians |
|---|---|---|---|---|---|---|
| The peak, for 20 s: p99, ms | 1,500, 4,220, 935 | 806, 488, 1,149 | 0.54 | 11,874, 9,101, 13,766 | 15,042, 12,598, 12,231 | 1.06 |
| The peak: tasks missed | none | none | | 8,163, 3,812, 10,770 | 13,009, 9,130, 8,077 | 1.12 |
| The peak: processor time for a task, ms | 14.6, 12.2, 12.4 | 13.6, 13.2, 13.6 | 1.09 | 18.3, 14.5, 16.0 | 19.2, 17.8, 17.2 | 1.11 |
| `render`: tasks/s | 1,882, 1,969, 1,653 | 1,790, 1,978, 1,774 | 0.95 | 1,102, 1,346, 1,253 | 939, 1,256, 1,123 | 0.90 |
| `hotdir`: creates/s | 24,502, 23,533, 19,351 | 22,187, 23,151, 21,341 | 0.94 | 9,315, 15,760, 14,997 | 8,619, 14,424, 10,529 | 0.70 |
| `hotdir`: processor time for a create, ms | 0.71, 0.68, 0.78 | 0.90, 0.87, 0.92 | 1.27 | 1.08, 0.85, 0.83 | 1.26, 1.04, 1.16 | 1.37 |
| `append`: lines/s | 37,714, 37,422, 33,806 | 36,298, 30,620, 27,318 | 0.82 | 14,075, 20,071, 21,051 | 21,134, 14,324, 16,356 | 0.82 |

The lower p99 in the first comparison is no gain: at the peak the machine is saturated, so the p99 is a backlog that follows the host's noise.
