+++
topic = "speed"
+++

# What the cures cost

**The question.** Between 77438c8 and 6bec3af many known bugs were cured, and the store gained checksums. The cures were to be kept whatever they cost, but to add no work to a request that could be avoided. Did they slow the main job?

**Three runs show no loss in the render job. Appends to one log were 7% slower by the medians, and may have lost something.** Both commits miss every target.
[performance.md](../docs/performance.md) describes the workloads, and [what-the-fixes-cost.md](what-the-fixes-cost.md) has the comparisons before this one. Each figure is true only of the commit that it names.

## From 77438c8 to 6bec3af

The builds took turns three times, with 96 nodes on 32 AMD EPYC cores and no warm-up. Every answer was right, and tasks were missed only at the peak.
77438c8 is built with fat link-time optimisation and 6bec3af with [thin](build-profiles.md), so this compares the two as they are shipped, and not the cures alone.

| | 77438c8 | 6bec3af | Ratio of medians |
|---|---|---|---|
| The peak: tasks/s, of 2,000 offered | 729, 902, 1,036 | 1,023, 1,028, 1,103 | 1.14 |
| The peak: tasks missed | 20,871, 16,995, 14,610 | 14,533, 15,228, 13,140 | 0.86 |
| The peak: p50, ms | 8,578, 6,975, 6,017 | 6,017, 6,197, 5,506 | 0.86 |
| The peak: p99, ms | 18,500, 16,930, 15,958 | 15,958, 16,437, 15,042 | 0.94 |
| The peak: longest, ms | 22,090, 20,822, 20,822 | 20,215, 20,215, 20,215 | 0.97 |
| The peak: processor ms a task | 43.3, 34.4, 30.2 | 30.4, 30.4, 28.3 | 0.88 |
| `render`: tasks/s | 1,145, 1,139, 1,181 | 1,179, 1,170, 1,190 | 1.03 |
| `render`: p99, ms | 783, 830, 830 | 806, 855, 783 | 0.97 |
| `render`: processor ms a task | 26.0, 25.8, 25.7 | 25.1, 24.9, 25.0 | 0.97 |
| `hotdir`: creates/s | 15,454, 13,576, 15,306 | 17,712, 15,920, 15,453 | 1.04 |
| `hotdir`: p99, ms | 88, 96, 85 | 83, 85, 83 | 0.94 |
| `hotdir`: longest, ms | 247, 363, 363 | 385, 474, 374 | 1.06 |
| `hotdir`: processor ms a create | 1.53, 1.64, 1.56 | 1.35, 1.42, 1.46 | 0.91 |
| `append`: lines/s | 7,507, 7,004, 9,186 | 7,775, 7,002, 6,658 | 0.93 |
| `append`: p99, ms | 226, 270, 145 | 247, 287, 332 | 1.27 |
| `append`: longest, ms | 502, 549, 474 | 600, 565, 600 | 1.19 |
| `append`: processor ms a line | 2.13, 2.25, 1.77 | 2.08, 2.32, 2.36 | 1.09 |
| Seconds that the cores waited for the host, in a turn | 10, 30, 2 | 15 (with the kills below), 24, 14 | |

The new medians at the peak, and `render`'s rate, lie inside 77438c8's range, so they are no evidence of a gain. Its first run, the worst, was also the first on a fresh machine.
`append`'s ranges overlap, but its new medians lie just outside the old range, on the worse side. Nothing was profiled, and no cure was timed by itself.

## Kills under load

Each part was killed at 0.3 of the peak, which offers 600 tasks a second, on 96 nodes. Every answer was right, and no task was missed.
3be1b59 ran earlier, on the same kind of machine. The store's log gained 4 KiB of parity for each write after it.

| Killed | 3be1b59: longest task | 3be1b59: p99 | 6bec3af, one run: longest task | p99 | p50 | Tasks/s | Processor ms a task |
|---|---|---|---|---|---|---|---|
| A node | 1.3, 2.1, 1.3 s | 108, 129, 83 ms | 991 ms | 111 ms | 42 ms | 593 | 23.2 |
| A master | 189, 150, 201 ms | 85, 88, 90 ms | 163 ms | 88 ms | 41 ms | 599 | 22.8 |
| The store | 5.7, 5.3, 5.7 s | 4.5, 4.5, 4.6 s | 5.8 s | 4.7 s | 55 ms | 588 | 27.7 |

## From 5f2ed54 to 3be1b59

In those earlier runs `render` did 1,156, 1,184 and 1,215 tasks a second at 3be1b59, against 965, 1,127 and 1,157 at 5f2ed54, with every answer right and none missed.
6bec3af's rates, with the parity, lie inside 3be1b59's range. Those two were not run in turn.
