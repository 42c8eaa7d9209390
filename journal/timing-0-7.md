+++
topic = "speed"
about = "the main job on 96 nodes beside releases 0.5.0 and 0.6.0, and through a killed node, master and store"
+++

# Timing the work for 0.7.0

**The main job has won back most of what 0.6.0 lost, and has not passed 0.5.0.** It does twice 0.6.0's tasks at the peak. Flat out, it does 1.57 times 0.6.0's and 0.83 of 0.5.0's.

Each pair of commits ran in turn, three times, the older first, with 96 nodes on a 32-core machine that did nothing else. Each pair had a fresh machine, so compare only within a table.
No run was left out, and every answer was right. [performance.md](../docs/performance.md#how-it-was-measured) describes the loads.

The newer commit was built after a fresh `make guide`, and each release with the counts that it shipped. [0.6.0's were stale](what-the-fixes-cost.md#at-ed48f36f), so some of the gain over it may come from new counts.
A ratio is of medians. *Stolen* is the share of the cores that the machine's host took, from `/proc/stat`, over a load with its set-up and its check.

## Against 0.5.0

| | 0.5.0 (1b0ceb9c) | c172a9f6 | Ratio | The aim |
|---|---|---|---|---|
| **The peak:** tasks/s of 2,000 | 1,975, 1,986, 1,999 | 1,987, 1,982, 1,987 | 1.00 | |
| Missed | 0, 0, 0 | 0, 0, 0 | | None: met |
| Median, ms | 102, 42, 47 | 111, 115, 108 | 2.36 | |
| p99, ms | 549, 262, 352 | 446, 421, 488 | 1.27 | 0.25, and 100 ms: **missed** |
| Longest, ms | 1,219, 675, 991 | 881, 963, 1,372 | 0.97 | |
| Processor ms a task | 13.9, 11.9, 11.9 | 11.9, 12.0, 12.1 | 1.01 | 0.65: **missed** |
| Stolen, % | 1.3, 0.7, 1.5 | 1.0, 0.7, 1.1 | | |
| **Flat out:** tasks/s | 2,408, 2,170, 2,525 | 1,746, 2,005, 2,046 | 0.83 | 1.5: **missed** |
| Median, ms | 145, 163, 137 | 201, 173, 168 | 1.19 | |
| p99, ms | 433, 446, 433 | 549, 502, 517 | 1.19 | |
| Longest, ms | 655, 855, 738 | 991, 738, 760 | 1.03 | |
| Processor ms a task | 12.3, 13.2, 11.7 | 13.5, 12.7, 12.7 | 1.03 | |
| Stolen, % | 0.3, 0.6, 0.2 | 2.8, 1.8, 0.4 | | |
| **One directory:** creates/s | 38,623, 43,155, 42,437 | 41,309, 44,702, 42,530 | 1.00 | 2: **missed** |
| Median, ms | 9.6, 8.5, 8.8 | 8.8, 8.3, 8.5 | 0.97 | |
| p99, ms | 28, 27, 26 | 29, 27, 24 | 1.00 | |
| Longest, ms | 168, 159, 168 | 154, 159, 150 | 0.92 | |
| Processor ms each | 0.53, 0.49, 0.51 | 0.51, 0.48, 0.49 | 0.96 | |
| Stolen, % | 0.7, 0.1, 0.2 | 0.6, 0.4, 0.1 | | |
| **One log:** appends/s | 33,345, 34,941, 35,946 | 32,480, 33,387, 35,623 | 0.96 | 3: **missed** |
| Median, ms | 13.2, 13.2, 12.9 | 13.2, 13.2, 12.5 | 1.00 | |
| p99, ms | 31, 29, 29 | 34, 31, 32 | 1.13 | |
| Longest, ms | 108, 93, 90 | 102, 90, 201 | 1.09 | |
| Processor ms each | 0.50, 0.48, 0.48 | 0.53, 0.51, 0.47 | 1.05 | |
| Stolen, % | 0.4, 0.2, 0.1 | 1.0, 0.8, 0.5 | | |

The peak's median and the flat-out rate are worse than in every run of 0.5.0. The peak's p99 and its processor time lie within 0.5.0's range.
Flat out, c172a9f6 kept 24 to 26 cores busy, and 0.5.0 kept 29 to 30. So it loses by waiting, at about the same cost for a task. What it waits for was not measured here.

## Against 0.6.0

Since c172a9f6, a log's reads hold up no appends, deputies share a storm of creates, and a busy host gives inodes up sooner. a6c58a26 did not run beside 0.5.0.

| | 0.6.0 (16e49e38) | a6c58a26 | Ratio |
|---|---|---|---|
| **The peak:** tasks/s of 2,000 | 895, 959, 1,117 | 1,877, 1,939, 1,991 | 2.02 |
| Missed | 16,996, 15,626, 12,681 | 1, 0, 0 | |
| Median, ms | 6,772, 6,383, 5,346 | 287, 695, 88 | 0.04 |
| p99, ms | 16,930, 16,437, 15,042 | 2,202, 2,407, 352 | 0.13 |
| Longest, ms | 20,822, 20,215, 20,215 | 4,892, 6,017, 1,116 | 0.24 |
| Processor ms a task | 34.8, 31.2, 28.2 | 13.2, 13.2, 12.1 | 0.42 |
| Stolen, % | 0.7, 2.6, 0.1 | 2.2, 3.4, 0.2 | |
| **Flat out:** tasks/s | 1,241, 1,091, 1,178 | 1,841, 1,972, 1,845 | 1.57 |
| Median, ms | 262, 295, 278 | 195, 179, 189 | 0.68 |
| p99, ms | 991, 1,052, 935 | 502, 565, 502 | 0.51 |
| Longest, ms | 1,256, 1,414, 1,256 | 783, 991, 806 | 0.64 |
| Processor ms a task | 23.1, 24.5, 23.6 | 13.1, 12.9, 13.3 | 0.56 |
| Stolen, % | 0.2, 1.9, 1.2 | 0.8, 0.6, 0.3 | |
| **One directory:** creates/s | 37,744, 33,644, 36,870 | 43,935, 48,443, 50,949 | 1.31 |
| Median, ms | 10.2, 11.1, 9.9 | 5.5, 4.7, 4.8 | 0.48 |
| p99, ms | 29, 42, 38 | 50, 55, 52 | **1.34** |
| Longest, ms | 129, 150, 240 | 806, 738, 600 | **4.93** |
| Processor ms each | 0.60, 0.64, 0.61 | 0.54, 0.50, 0.46 | 0.82 |
| Stolen, % | 0.5, 0.6, 0.3 | 4.0, 0.3, 0.0 | |
| **One log:** appends/s | 23,215, 24,853, 27,948 | 29,983, 33,700, 40,832 | 1.36 |
| Median, ms | 20.0, 18.9, 16.8 | 14.5, 13.2, 11.8 | 0.70 |
| p99, ms | 41, 37, 34 | 34, 31, 25 | 0.84 |
| Longest, ms | 133, 105, 111 | 118, 93, 80 | 0.84 |
| Processor ms each | 0.72, 0.69, 0.64 | 0.55, 0.53, 0.45 | 0.77 |
| Stolen, % | 0.8, 0.5, 0.1 | 2.1, 0.3, 0.1 | |

- **The peak has no room to spare.** It is as much as the farm does flat out. The p99 was 0.35 s with 0.2% stolen, and over 2 s in both runs with more than 2%. These runs cannot tell the host's part in that from the changes since c172a9f6.
- **The slowest creates are slower than 0.6.0's,** in every run. c172a9f6 had no such tail, so the deputies are the suspect. That was not traced.

## Flat out, from 4,000 processes

These are of a6c58a26, each within a minute of the run from 384 processes above. The aim was 0.9 of that run's rate. Two runs of three met it, and the ratio of the medians is 0.98.

| | Three runs |
|---|---|
| Tasks/s | 1,567, 1,805, 1,968 |
| Over the rate from 384 processes | 0.85, 0.92, 1.07 |
| Median, ms | 2,015, 1,844, 1,639 |
| p99, ms | 5,190, 4,220, 4,347 |
| Longest, ms | 6,017, 5,506, 5,841 |
| Processor ms a task | 16.7, 16.0, 15.1 |
| Stolen, % | 2.5, 0.6, 0.1 |

## Through failures

One process of a6c58a26 was killed 8 s into the peak, and started again after 2 s. Each ran only once, with no older commit beside it. Every answer was right, and no call hung.

| Killed | Tasks/s | Missed | Median, ms | p99, ms | Longest, ms | Failed processes | Processor ms a task | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| A node | 1,459 | 5,901 | 2,553 | 10,243 | 16,437 | 35 | 14.9 | 7.7 |
| A master | 1,901 | 0 | 397 | 1,900 | 4,347 | 0 | 13.2 | 3.5 |
| The store | 1,677 | 1,819 | 1,639 | 7,622 | 11,193 | 0 | 13.3 | 0.8 |

The killed node ran about 42 processes, and the five errors that the load printed were all on its mount. That run had the busiest host of all, and [such a host alone](where-the-time-goes.md#on-one-machine-at-3c477430) has cost thousands of tasks.

## Not timed

The fixes after a6c58a26, among them [the commit at an opener's close](bugs/openers-close-commits-nothing.md), and the counts that are committed in `guide/`.

## After the log, the first second and huge pages

**The farm now has a little room at the peak, so a busy host no longer tips it over. It is still only level with 0.5.0, and every aim is missed.** The method is as above, and every answer was right.
Each newer build had fresh counts. Compare only within a pair of columns.

| | 04b9ae2b | cdb7f129 | Ratio | 0.5.0 | 1ac9e982 | Ratio (aim) |
|---|---|---|---|---|---|---|
| **The peak:** missed | 1,505, 0, 0 | 0, 0, 0 | | 0, 0, 0 | 0, 0, 0 | |
| Median, ms | 1,456, 502, 125 | 55, 60, 71 | 0.12 | 163, 43, 43 | 63, 50, 71 | 1.47 |
| p99, ms | 7,184, 1,791, 963 | 636, 363, 213 | 0.20 | 806, 262, 278 | 352, 322, 533 | 1.27 (0.25) |
| Processor ms a task | 16.2, 12.8, 12.4 | 11.8, 11.8, 11.4 | 0.92 | 14.1, 12.0, 12.0 | 11.7, 11.7, 11.9 | 0.98 (0.65) |
| **Flat out:** tasks/s | 1,922, 1,766, 2,157 | 2,111, 2,220, 2,259 | 1.16 | 2,217, 2,491, 2,307 | 2,177, 2,487, 2,261 | 0.98 (1.5) |
| **One directory:** creates/s | 42,142, 44,408, 48,639 | 47,784, 50,873, 50,256 | 1.13 | 44,092, 41,415, 41,845 | 47,627, 57,272, 51,968 | 1.24 (2) |
| Longest, ms | 278, 1,052, 783 | 855, 304, 262 | 0.39 | 102, 141, 304 | 907, 322, 421 | 2.99 |
| **One log:** appends/s | 29,301, 26,806, 36,733 | 33,107, 32,411, 33,333 | 1.13 | 31,261, 35,672, 34,656 | 32,640, 34,514, 29,720 | 0.94 (3) |
| Seconds waited for the host, in all of a run | 89, 144, 23 | 245, 77, 117 | | 50, 13, 13 | 35, 9, 36 | |

cdb7f129's runs had more loads after these, so their last row covers a longer time. The first pair's machine had a busy host, which flatters the ratio of 0.20. On a quieter one, 04b9ae2b and 9c5992cc, which lacks the log's change, gave:

| | 04b9ae2b | 9c5992cc |
|---|---|---|
| The peak: p99, ms | 11,193 (a busy host; 5,713 missed), 433, 247 | 304, 295, 184 |
| Median, ms | 3,431, 108, 83 | 55, 49, 47 |
| Processor ms a task | 17.0, 12.1, 12.2 | 11.6, 11.3, 11.6 |
| Flat out | 1,604, 2,030, 2,362 | 2,270, 2,407, 2,351 |

- **[Telling readers first](telling-readers-first.md) shows no gain at full size on one machine,** though it cut an append's calls by two thirds. 9c5992cc is as good without it. The two did not run in turn.
- **Gains side by side did not add up.** Huge pages and the bytes' path each saved about 4% on a few nodes. All together, a task costs 5 to 8% less.
- The same load on the machine's own disk, flat out, did 3,345, 3,664 and 2,199 tasks a second beside cdb7f129. So the farm has two thirds of a local disk's capacity, and the aim is twice.

### Our own load

`bench render` had not been timed at full size. I first took its figures for a regression, perhaps of `statx`, which only it calls. It is not one: in turn, it is better than before, and simply costs more than the outside load. [Its neighbouring tiles are painted at the same time](a-frame-painted-at-once.md), as was found later.

| The peak by `bench render` | 04b9ae2b | cdb7f129 |
|---|---|---|
| Tasks/s | 1,367, 1,814, 1,890 | 1,754, 1,946, 1,977 |
| Median, ms | 7,546, 1,204, 651 | 1,013, 390, 361 |
| p99, ms | 16,232, 4,639, 2,181 | 5,457, 1,081, 1,009 |

On the busier machine above, cdb7f129 did 1,319, 1,706 and 1,730, with a p99 of 7 to 15 s and 139 tasks missed in one run. Flat out, on the same farm just afterwards, it did 912, 1,127 and 1,240.

Through one killed node, master and store, the outside load on cdb7f129 missed nothing and was right. The longest tasks took 0.7, 0.6 and 6.6 s.

## After the last fixes, at a2169451

**No rate is more than 3% below 04b9ae2b's, and flat out it does 1.13 times as much. Every aim for speed is still missed, and one peak of six had a p99 of 3.7 s.** Every answer was right, and no call hung.
a2169451 had fresh counts, and each older commit its own release build. Unlike above, each machine's memory was touched once before the builds (up to 80 GiB), to spare the first run that cost. What that gains was not measured.

| a2169451's median over that of | 04b9ae2b | 0.6.0 | The baseline, 9095360 | A local disk | The floor |
|---|---|---|---|---|---|
| The peak: p99 | 0.77 | 0.03 | 0.02 | | |
| The peak: processor time a task | 0.95 | 0.39 | 0.53 | | |
| Flat out: tasks/s | 1.13 | 1.69 | 2.31 | 0.81 | 0.17 |
| One directory: creates/s | 0.97 | 1.34 | 6.29 | | |
| One log: appends/s | 0.98 | 1.14 | 1.99 | | |

- **Four tails are over 5% worse than 04b9ae2b's:** the peak's longest task (1.16), the longest create (1.06), and an append's p99 and longest (both 1.06). The ranges overlap in each.
- **A create's p99 is still 1.86 times 0.6.0's.**
- **The first machine's third round was slow,** from 04b9ae2b's run flat out onwards: a task cost about a quarter more processor time in both builds. So the host is the suspect, which was not proved. The bad peak fell in it, and so did the killed store, which **missed 3,043 tasks**.
- The killed node's run had 34 failed processes, where that node ran about 42. The errors that were read were on its mount. No other run had any.
- 0.5.0 was not run, for lack of time, nor were the local disk and the floor on `hotdir` and `append`.

These are all the runs, in order. *deb* is the newer commit's package, unpacked outside the checkout.

### Beside 0.6.0 and 04b9ae2b

| Round | Build | Load | A second | Median, ms | p99, ms | Longest, ms | Processor ms each | Missed | Stolen, % |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.6.0 | peak | 1,070 | 5,671.3 | 15,493.5 | 19,627 | 29.572 | 13,344 | 0.2 |
| 1 | 0.6.0 | flat out | 1,374 | 232.9 | 934.6 | 1,083 | 21.099 | 0 | 0.4 |
| 1 | 0.6.0 | hotdir | 39,088 | 9.6 | 34.1 | 313 | 0.589 | 0 | 0.1 |
| 1 | 0.6.0 | append | 27,268 | 17.3 | 35.1 | 105 | 0.644 | 0 | 0.1 |
| 1 | 04b9ae2b | peak | 1,997 | 114.6 | 533.0 | 1,149 | 12.083 | 0 | 1.7 |
| 1 | 04b9ae2b | flat out | 2,118 | 163.4 | 517.5 | 830 | 12.753 | 0 | 1.0 |
| 1 | 04b9ae2b | hotdir | 53,397 | 4.7 | 59.8 | 278 | 0.482 | 0 | 0.5 |
| 1 | 04b9ae2b | append | 33,804 | 13.6 | 30.3 | 102 | 0.512 | 0 | 0.3 |
| 1 | a2169451 | peak | 2,017 | 53.1 | 262.2 | 636 | 11.449 | 0 | 0.8 |
| 1 | a2169451 | flat out | 2,166 | 163.4 | 433.4 | 695 | 12.509 | 0 | 1.2 |
| 1 | a2169451 | hotdir | 52,035 | 4.8 | 54.7 | 295 | 0.463 | 0 | 0.2 |
| 1 | a2169451 | append | 32,987 | 12.5 | 32.1 | 108 | 0.515 | 0 | 0.6 |
| 1 | a2169451 | kill-node | 1,975 | 44.5 | 408.5 | 935 | 11.459 | 0 | 0.3 |
| 2 | 0.6.0 | peak | 980 | 6,383.1 | 16,437.0 | 21,447 | 31.024 | 15,393 | 1.6 |
| 2 | 0.6.0 | flat out | 1,284 | 254.6 | 934.6 | 1,184 | 22.096 | 0 | 0.2 |
| 2 | 0.6.0 | hotdir | 34,706 | 11.1 | 29.4 | 240 | 0.632 | 0 | 0.1 |
| 2 | 0.6.0 | append | 28,984 | 16.3 | 33.1 | 99 | 0.610 | 0 | 0.0 |
| 2 | 04b9ae2b | peak | 1,938 | 101.8 | 636.4 | 1,294 | 12.524 | 0 | 0.6 |
| 2 | 04b9ae2b | flat out | 1,915 | 183.9 | 517.5 | 830 | 13.245 | 0 | 0.6 |
| 2 | 04b9ae2b | hotdir | 56,725 | 4.7 | 54.7 | 270 | 0.459 | 0 | 0.0 |
| 2 | 04b9ae2b | append | 39,060 | 11.8 | 26.9 | 102 | 0.445 | 0 | 0.1 |
| 2 | a2169451 | peak | 1,986 | 58.1 | 408.5 | 1,332 | 11.665 | 0 | 1.1 |
| 2 | a2169451 | flat out | 2,487 | 140.9 | 396.6 | 655 | 11.695 | 0 | 0.2 |
| 2 | a2169451 | hotdir | 52,347 | 4.7 | 53.1 | 255 | 0.467 | 0 | 0.3 |
| 2 | a2169451 | append | 35,501 | 12.1 | 29.4 | 111 | 0.502 | 0 | 0.2 |
| 2 | a2169451 | kill-master | 2,006 | 53.1 | 322.5 | 855 | 11.482 | 0 | 0.7 |
| 3 | 0.6.0 | peak | 1,080 | 5,345.8 | 15,493.5 | 19,627 | 29.162 | 12,858 | 0.4 |
| 3 | 0.6.0 | flat out | 1,281 | 254.6 | 991.5 | 1,256 | 22.372 | 0 | 0.3 |
| 3 | 0.6.0 | hotdir | 38,751 | 9.9 | 29.4 | 122 | 0.597 | 0 | 0.1 |
| 3 | 0.6.0 | append | 29,673 | 15.8 | 32.1 | 105 | 0.593 | 0 | 0.1 |
| 3 | 04b9ae2b | peak | 1,981 | 87.8 | 362.9 | 806 | 12.294 | 0 | 0.2 |
| 3 | 04b9ae2b | flat out | 1,701 | 207.0 | 582.4 | 935 | 15.742 | 0 | 1.5 |
| 3 | 04b9ae2b | hotdir | 42,550 | 5.0 | 61.6 | 1,294 | 0.591 | 0 | 1.9 |
| 3 | 04b9ae2b | append | 25,172 | 17.8 | 39.5 | 129 | 0.686 | 0 | 1.2 |
| 3 | a2169451 | peak | 1,994 | 533.0 | 3,749.4 | 9,374 | 14.634 | 0 | 1.4 |
| 3 | a2169451 | flat out | 1,825 | 189.4 | 599.9 | 935 | 15.255 | 0 | 0.6 |
| 3 | a2169451 | hotdir | 48,568 | 4.7 | 63.4 | 1,021 | 0.516 | 0 | 1.0 |
| 3 | a2169451 | append | 23,166 | 16.3 | 48.6 | 108 | 0.685 | 0 | 2.2 |
| 3 | a2169451 | kill-store | 1,622 | 2,138.2 | 9,373.8 | 14,179 | 15.728 | 3,043 | 1.0 |
| 3 | deb | peak | 1,969 | 332.1 | 1,844.5 | 4,477 | 14.515 | 0 | 1.5 |

### Beside the baseline, a local disk and the floor

| Round | Build | Load | A second | Median, ms | p99, ms | Longest, ms | Processor ms each | Missed | Stolen, % |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | local | flat out | 4,912 | 69.3 | 247.1 | 1,021 | 2.815 | 0 | 0.0 |
| 1 | floor | flat out | 14,170 | 23.2 | 93.2 | 385 | 2.104 | 0 | 0.1 |
| 1 | 9095360 | peak | 1,128 | 4,477.0 | 14,178.7 | 19,627 | 22.826 | 12,712 | 0.1 |
| 1 | 9095360 | flat out | 1,064 | 313.1 | 1,591.0 | 2,268 | 20.987 | 0 | 0.1 |
| 1 | 9095360 | hotdir | 8,466 | 44.5 | 54.7 | 201 | 1.326 | 0 | 0.0 |
| 1 | 9095360 | append | 18,733 | 26.1 | 47.2 | 184 | 0.635 | 0 | 0.0 |
| 1 | a2169451 | peak | 1,934 | 61.6 | 991.5 | 2,479 | 12.326 | 0 | 0.5 |
| 1 | a2169451 | flat out | 2,093 | 173.3 | 459.7 | 675 | 12.766 | 0 | 1.4 |
| 1 | a2169451 | hotdir | 51,451 | 4.8 | 50.1 | 342 | 0.479 | 0 | 1.6 |
| 1 | a2169451 | append | 31,928 | 11.8 | 34.1 | 115 | 0.544 | 0 | 0.4 |
| 1 | a2169451 | `bench render` | 1,786 | 1,016.1 | 4,257.2 | 10,830 | - | 0 | 1.2 |
| 2 | local | flat out | 3,013 | 90.5 | 549.0 | 963 | 3.682 | 0 | 0.0 |
| 2 | floor | flat out | 14,835 | 22.5 | 75.8 | 342 | 2.038 | 0 | 0.1 |
| 2 | local | peak | 2,014 | 2.8 | 303.9 | 783 | 1.357 | 0 | 0.0 |
| 2 | floor | peak | 2,004 | 3.1 | 7.1 | 36 | 2.317 | 0 | 0.0 |
| 2 | 9095360 | peak | 1,156 | 4,220.0 | 13,765.8 | 19,055 | 22.521 | 12,050 | 0.0 |
| 2 | 9095360 | flat out | 1,082 | 303.9 | 1,499.7 | 2,015 | 21.074 | 0 | 0.1 |
| 2 | 9095360 | hotdir | 7,780 | 38.4 | 54.7 | 1,184 | 1.262 | 0 | 0.0 |
| 2 | 9095360 | append | 18,028 | 26.9 | 47.2 | 201 | 0.672 | 0 | 0.0 |
| 2 | a2169451 | peak | 2,002 | 43.2 | 262.2 | 549 | 11.889 | 0 | 0.1 |
| 2 | a2169451 | flat out | 2,454 | 140.9 | 408.5 | 675 | 11.825 | 0 | 0.2 |
| 2 | a2169451 | hotdir | 53,292 | 4.8 | 54.7 | 446 | 0.441 | 0 | 0.0 |
| 2 | a2169451 | append | 40,398 | 9.9 | 26.9 | 93 | 0.457 | 0 | 0.0 |
| 3 | local | flat out | 2,464 | 145.2 | 582.4 | 907 | 3.947 | 0 | 0.0 |
| 3 | floor | flat out | 14,884 | 21.3 | 80.4 | 397 | 2.029 | 0 | 0.1 |
| 3 | 9095360 | peak | 1,112 | 4,477.0 | 14,604.1 | 19,627 | 22.860 | 12,921 | 0.0 |
| 3 | 9095360 | flat out | 1,064 | 313.1 | 1,544.7 | 1,900 | 21.067 | 0 | 0.1 |
| 3 | 9095360 | hotdir | 9,896 | 38.4 | 45.8 | 145 | 1.215 | 0 | 0.0 |
| 3 | 9095360 | append | 20,830 | 23.9 | 41.9 | 163 | 0.597 | 0 | 0.0 |
| 3 | a2169451 | peak | 1,984 | 47.2 | 239.9 | 636 | 12.038 | 0 | 0.1 |
| 3 | a2169451 | flat out | 2,462 | 145.2 | 433.4 | 582 | 11.963 | 0 | 0.2 |
| 3 | a2169451 | hotdir | 54,274 | 4.8 | 44.5 | 488 | 0.452 | 0 | 0.0 |
| 3 | a2169451 | append | 37,319 | 11.1 | 28.6 | 85 | 0.496 | 0 | 0.0 |

### A trial of the method

This was of 8b71226f, whose counts were stale, on a third machine whose memory had not been touched. Its peak was that machine's first heavy run.

| Round | Build | Load | A second | Median, ms | p99, ms | Longest, ms | Processor ms each | Missed | Stolen, % |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 9095360 | hotdir | 8,278 | 45.8 | 58.1 | 159 | 1.419 | 0 | 0.1 |
| 1 | 9095360 | append | 14,883 | 32.1 | 58.1 | 207 | 0.753 | 0 | 0.7 |
| 1 | deb | peak | 1,715 | 991.5 | 6,383.1 | 10,243 | 15.868 | 1,798 | 4.6 |
| 2 | local | flat out | 3,181 | 108.0 | 433.4 | 675 | 3.241 | 0 | 0.4 |
| 2 | 8b71226f | `bench render` | 1,477 | 2,868.9 | 12,725.5 | 18,790 | - | 0 | 1.9 |
| 3 | floor | flat out | 8,340 | 38.4 | 149.5 | 855 | 3.390 | 0 | 0.3 |
| 3 | 8b71226f | append | 32,105 | 12.5 | 33.1 | 108 | 0.550 | 0 | 0.2 |
