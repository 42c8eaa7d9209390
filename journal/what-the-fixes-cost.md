+++
topic = "speed"
about = "the main job on 96 nodes, before and after"
+++

# What the fixes of 0.6.0 cost

Each pair ran in turn, three times, with 96 nodes on a 32-core machine that did nothing else. Every answer was right.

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

One process was killed at the peak, and started again after 2 s. Every answer was right in all 18 runs.

| Killed | 0.5.0: tasks/s | Longest, s | 881a722d: tasks/s | Longest, s |
|---|---|---|---|---|
| A node | 1,895, 1,961, 1,971 | 5.3, 2.6, 0.7 | 1,489, 1,443, 1,628 | 19.6, 18.0, 16.4 |
| A master | 1,996, 2,000, 1,982 | 1.1, 2.2, 0.5 | 1,543, 1,626, 1,564 | 17.4, 19.1, 18.5 |
| The store | 1,986, 1,986, 2,002 | 8.8, 8.1, 7.4 | 1,158, 1,245, 1,199 | 19.1, 19.1, 19.6 |
