+++
topic = "speed"
about = "what the fixes of lost data cost, what the rules for crowds gained, and why each target was missed"
+++

# Timing the work for 0.8.0

**The peak's p99 is twice that of 0.7.0, and a task takes 7% more processor time. `bench render` has 0.6 of its p99. Every target was missed.**

This is 7b48fe23 in turn with 4adbc974, on 96 nodes and one idle machine of 32 AMD EPYC cores. Each had its committed counts for guiding, and the new one's were made some twenty commits earlier. Every answer was right.
The host kept the new build waiting for 41 to 95 s of its processors in each run, and the old for 16 to 28, so the gap may be overstated.

| | 0.7.0 | 7b48fe23 | Ratio of medians | Target | The first runs, left out |
|---|---|---|---|---|---|
| The peak: p99, ms | 247, 397, 352 | 991, 760, 474 | 2.16 | 0.33 | 460; 1,294 |
| Its median | 45, 58, 58 | 226, 173, 111 | 2.99 | | 115; 154 |
| Its processor time, ms a task | 11.3, 11.7, 11.5 | 12.5, 12.4, 12.2 | 1.07 | 0.75 | 13.5; 12.6 |
| `bench render`: p99, ms | 5,151, 4,572, 1,835 | 2,854, 2,766, 1,952 | 0.61, and 3.6 times the peak's | 1.5 times the peak's | 20,871; 24,964 |
| Its tasks a second, of 2,000 | 1,759, 1,804, 1,901 | 1,858, 1,856, 1,892 | 1.03 | | 980; 799 |
| `hotdir`, a second | 50,019, 56,276, 56,121 | 39,605, 39,598, 48,958 | 0.71 | | 16,968; 43,794 |
| `append`, a second | 31,407, 34,097, 37,384 | 31,489, 29,673, 33,427 | 0.92 | | 21,453; 15,093 |

The build with only the fixes was not timed here, so the table does not part their cost from the rules' gain. [An earlier pair](runs-of-pages.md) has that for tiles, on a slow machine.

## Kills

These are three more runs in turn, on another machine. Its host kept the old build's third run waiting for 499 s of its processors, the new build's last two for 169 and 285, and the others for 16 to 43.

| Killed | 0.7.0: p99, ms | Missed | 7b48fe23: p99, ms | Missed |
|---|---|---|---|---|
| A node | 830, 270, 517 | 0, 0, 0 | 533, 502, 1,791 | 0, 0, 0 |
| A master | 433, 213, 17,961 | 0, 0, 16,520 | 421, 287, 7,622 | 0, 0, 1,871 |
| The store | 5,506, 4,750, 12,231 | 0, 0, 10,443 | 6,575, 11,874, 7,184 | 0, 10,603, 956 |

Every answer of the new build was right. **0.7.0's third run with a killed node was not:** the check found "unexpected name 3292" in the shared directory. That has not been traced. It may be a name that a killed process had yet to delete, and nothing shows that 0.8.0 is free of it.

## What stands in the way

| Miss | Why | The measurement |
|---|---|---|
| The peak's p99 and processor time | The cores are nearly full at the start, so a little more work is a much longer queue. Each sync now waits for two masters too, and no wake was saved | [Ten more packets and 21 more switches of masters for a task](what-a-note-costs.md), which names the cheaper form to try. [The unsteady start](why-the-peak-is-unsteady.md) |
| `bench render` | It still does under 2,000 a second, so its queue grows throughout. Ranges that the host grants were not built | [A crowded tile has 33 lock requests in place of 151](runs-of-pages.md) |
| Five times what the link carries | Late tasks still need more locks, and calls still pass their deadline | [149 errors against 181](bugs/slow-link-to-store-jams-farm.md) |
| 96 machines | The store's link is nearly full, and the start's backlog never drains | [1,608, 1,521 and 295 a second, against 1,615, 1,541 and 1,409](the-farm-on-separate-machines.md) |
