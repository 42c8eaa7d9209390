+++
topic = "speed"
about = "checksums, witnesses, commits at close and notes, timed together beside 0.6.0"
+++

# What the rules for right answers cost

**Together they cost no more processor time than release 0.6.0, and the peak still collapses.** They were not timed apart on 96 nodes. Each rule's own entry has its counts.

These are 96 nodes on one 32-core machine, in turn, with renewed counts for the later build. Every answer was right. The machine was about half as fast as those of earlier entries, and waited 156 to 682 s a run for its host, so compare only within the table.

| | 16e49e38 | af7a1229 |
|---|---|---|
| The peak: tasks/s of 2,000 | 92, 545, 492 | 471, 410, 684 |
| The peak: p99, s | 25.6, 20.2, 20.2 | 20.8, 20.2, 19.1 |
| The peak: processor, ms a task | 143, 49, 52 | 52, 54, 42 |
| Flat out: tasks/s | 581, 644, 655 | 566, 535, 776 |
| Flat out: processor, ms a task | 37.9, 35.9, 35.6 | 35.1, 34.7, 30.0 |
| Creates/s in one directory | 21,917, 23,888, 24,265 | 24,233, 19,728, 26,475 |
| Appends/s to one log | 13,991, 14,863, 17,035 | 16,161, 9,776, 14,996 |

The median flat out is 12% lower. Each run's rate followed its wait for the host, whichever commit ran, and the processor time fell, so that is taken for noise. It was not repeated.

One cost is real: most textures of 256 KiB need a block for their sums, and a task's disk reads rose by about a fifth.

## Through a killed process

This is 1ce9746c at the peak, on another and faster machine. Every answer was right, and only the killed node's processes had errors. The peak's backlog hides what each failure costs.

| Killed | Tasks/s | p99, s |
|---|---|---|
| A node | 919, 1,263, 1,049 | 16.4, 13.8, 16.0 |
| A master | 1,093, 1,381, 1,078 | 15.5, 13.0, 15.5 |
| The store | 975, 980, 653 | 16.0, 16.0, 18.5 |
