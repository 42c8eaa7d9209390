+++
topic = "speed"
about = "the main job on 96 nodes, before and after"
+++

# What the fixes of 0.6.0 cost

Each pair ran in turn, three times, with 96 nodes on a 32-core machine that did nothing else. Every answer was right.
[performance.md](../docs/performance.md#how-it-was-measured) describes the loads. Each figure is true only of the commit that it names.

## At ed48f36f

**The main job runs at less than half of 0.5.0's rate.** By medians, it does 0.47 as many tasks at the peak and 0.44 as many flat out, at 2.7 and 2.0 times the processor time for each. No call failed or hung.

| | 0.5.0 (1b0ceb9c) | ed48f36f |
|---|---|---|
| The peak: tasks/s of 2,000 | 1,912, 1,983, 2,005 | 880, 1,027, 930 |
| The peak: missed | 42, 0, 0 | 17,427, 14,329, 16,165 |
| The peak: median, ms | 907, 50, 45 | 6,975, 6,017, 6,575 |
| The peak: p99, ms | 6,017, 421, 220 | 17,438, 15,958, 16,930 |
| The peak: longest, ms | 12,231, 1,083, 655 | 21,447, 20,215, 20,215 |
| The peak: processor ms a task | 15.1, 12.2, 12.1 | 34.3, 30.5, 33.3 |
| Flat out: tasks/s | 2,157, 2,262, 2,355 | 985, 1,272, 974 |
| Flat out: median, ms | 159, 154, 145 | 332, 255, 322 |
| Flat out: p99, ms | 474, 460, 421 | 1,184, 991, 1,116 |
| Flat out: longest, ms | 881, 907, 738 | 1,456, 1,414, 1,332 |
| Flat out: processor ms a task | 12.8, 12.9, 12.6 | 25.8, 22.3, 27.3 |
| Creates/s in one directory | 36,899, 34,069, 43,294 | 25,225, 36,284, 33,053 |
| Creates: median, ms | 9.9, 10.8, 8.5 | 14.1, 10.2, 11.4 |
| Creates: p99, ms | 33, 35, 29 | 58, 42, 34 |
| Creates: longest, ms | 270, 255, 255 | 207, 278, 213 |
| Creates: processor ms each | 0.54, 0.57, 0.51 | 0.74, 0.60, 0.64 |
| Appends/s to one log | 28,001, 26,011, 30,550 | 23,713, 29,023, 27,019 |
| Appends: median, ms | 15.4, 14.9, 14.5 | 18.9, 16.3, 17.3 |
| Appends: p99, ms | 36, 45, 37 | 46, 33, 35 |
| Appends: longest, ms | 111, 96, 102 | 115, 118, 105 |
| Appends: processor ms each | 0.60, 0.63, 0.56 | 0.70, 0.60, 0.65 |
| The machine's processors waited for its host, s in all | 85, 48, 17 | 111, 12, 34 |

- The median for creates is a tenth lower, and that for appends 4% lower. The ranges of both overlap 0.5.0's.
- The host was busiest during the first pair, where even 0.5.0 missed tasks. It was calmest during the second run of ed48f36f, which still did only half of the peak.
- Flat out, c115f39e had done 0.70 of 0.5.0's tasks, on another machine. So the later fixes seem to have cost as much again. Those two commits did not run side by side.
- **The causes were not timed apart.** Beside the two below, one suspect is that [a file with a cached reader grows only after a wait for the machine's threads](bugs/unknown-reader-sees-zeros.md): tasks read the log that they append to, and here all nodes share one machine. That is a guess.
- **The guided build's counts (`make guide`) were not renewed.** They are those of 1c82c196, so some of the loss may come from stale counts.

## At c115f39e

| | 0.5.0 | c115f39e |
|---|---|---|
| The peak: tasks/s of 2,000 | 1,991, 1,990, 1,998 | 1,430, 1,405, 1,474 |
| The peak: missed | 0, 0, 0 | 6,835, 7,055, 5,784 |
| The peak: p99, ms | 1,219, 255, 262 | 12,598, 12,976, 12,598 |
| The peak: processor ms a task | 14.0, 11.8, 12.0 | 21.9, 22.3, 21.4 |
| Flat out: tasks/s | 2,434, 2,545, 2,292 | 1,621, 1,708, 1,726 |
| Creates/s in one directory | 44,014, 42,470, 42,585 | 40,143, 43,571, 41,669 |
| Appends/s to one log | 32,155, 34,660, 35,160 | 32,815, 34,805, 35,532 |

Only the job that maps files has slowed. The likely causes are that [`msync` covers other nodes' stores](bugs/fdatasync-skips-other-nodes-stores.md), and the commits of [the record of losses](a-record-of-losses.md). They were not timed apart.

807012d2 had both, but none of the later fixes, and an unguided build. It did 1,227, 1,285 and 1,376 tasks a second at the peak, against 1,997, 2,003 and 1,993. With a node killed it did 1,265, 1,370 and 1,565, and every answer was right.

## Through failures

These were not measured again after 881a722d.
One process was killed at the peak, and started again after 2 s. Every answer was right in all 18 runs.

| Killed | 0.5.0: tasks/s | Longest, s | 881a722d: tasks/s | Longest, s |
|---|---|---|---|---|
| A node | 1,895, 1,961, 1,971 | 5.3, 2.6, 0.7 | 1,489, 1,443, 1,628 | 19.6, 18.0, 16.4 |
| A master | 1,996, 2,000, 1,982 | 1.1, 2.2, 0.5 | 1,543, 1,626, 1,564 | 17.4, 19.1, 18.5 |
| The store | 1,986, 1,986, 2,002 | 8.8, 8.1, 7.4 | 1,158, 1,245, 1,199 | 19.1, 19.1, 19.6 |
