+++
topic = "speed"
+++

# The baseline

Commit `9095360` is the first at which the main job runs from start to finish with right answers.
It already has both policies, `bounce` and `defer`, and neither had been tuned.

## How it was measured

One otherwise idle virtual machine with 32 AMD EPYC cores ran everything: store, etcd, masters, nodes
and load. The load is an outside program that makes only POSIX calls and checks every
answer from other mounts. Each policy ran three times, alternately, each time on fresh volumes:

| Nodes | Workloads | Processes | Seconds |
|---|---|---|---|
| 8, with 256 textures | `render`, `hotdir`, `append`, `texture`, `counter` | 32 | 2 |
| 96 | The peak: `render` at 2,000 tasks a second | 4,000 | 10 |
| 96 | `render`, `hotdir`, `append`, `texture` | 384 | 3 |
| 96 | `counter` | 96 | 3 |

Each check had 8 s. At 96 nodes the peak was killed after 40 s, `counter` after
15 s and the others after 22 s, preparation included. The 8-node half of a run had 28 s, and the whole
run 116 s. `make` failed on the fresh machine until `libprotobuf-dev` was installed by hand.

Times are in ms. *Share* is the slowest node's work over the mean. Every run that printed figures was
checked, and had no errors, hangs or wrong answers.

## 96 nodes

| Policy | Workload | Run | Per second | p50 | p99 | Max | Share | Missed |
|---|---|---|---|---|---|---|---|---|
| defer | the peak | 1 | 826.1 | 4,220 | 9,374 | 11,193 | 0.85 | 7,150 |
| | | 2 | 1,085.3 | 3,234 | 8,578 | 11,529 | 0.83 | 4,610 |
| | | 3 | 1,065.7 | 3,234 | 8,578 | 11,529 | 0.83 | 5,043 |
| | render | 1 | 454.0 | 396.6 | 2,630 | 2,790 | 0.49 | 0 |
| | | 2 | 691.7 | 352.4 | 1,591 | 1,791 | 0.69 | 0 |
| | | 3 | 364.3 | 420.7 | 2,630 | 2,960 | 0.44 | 0 |
| | hotdir | 1 | 8,665.3 | 43.2 | 173.3 | 200.9 | 0.98 | 0 |
| | | 2 | 9,167.3 | 41.9 | 51.6 | 73.6 | 0.98 | 0 |
| | | 3 | 7,752.7 | 50.1 | 59.8 | 93.2 | 0.99 | 0 |
| | append | 1 | 19,162.0 | 25.4 | 45.8 | 78.0 | 0.98 | 0 |
| | | 2 | 21,164.3 | 23.2 | 44.5 | 87.8 | 0.98 | 0 |
| | | 3 | 17,234.3 | 28.6 | 53.1 | 90.5 | 0.98 | 0 |
| | texture | 1 | 27,537.3 | 5.79 | 132.8 | 207.0 | 0.71 | 0 |
| | | 2 | 37,701.0 | 6.52 | 61.6 | 163.4 | 0.79 | 0 |
| | | 3 | 39,516.3 | 6.33 | 56.4 | 200.9 | 0.67 | 0 |
| | counter | 1 | 564.3 | 1.17 | 502.4 | 502.4 | 0.79 | 0 |
| | | 2 | 590.0 | 1.17 | 487.7 | 502.4 | 0.87 | 0 |
| | | 3 | 547.0 | 1.17 | 582.4 | 599.9 | 0.76 | 0 |
| bounce | the peak | 1, 2, 3 | killed at 40 s | | | | | |
| | render | 1, 2, 3 | killed at 22 s | | | | | |
| | hotdir | 1 | 34.7 | 11,193 | 15,493 | 15,493 | 0.00 | 0 |
| | | 2 | killed at 22 s | | | | | |
| | | 3 | 29.0 | 9,374 | 13,365 | 13,365 | 0.00 | 0 |
| | append | 3 | 6,897.7 | 0.393 | 1,021 | 3,534 | 0.00 | 0 |

The other `bounce` runs have no figures, because the 116 s were up first. Its `hotdir` and `append`
ran on a cluster whose two render loads had just been killed, which may have slowed them.

## 8 nodes

| Policy | Workload | Run | Per second | p50 | p99 | Max | Share |
|---|---|---|---|---|---|---|---|
| defer | render | 1 | 282.0 | 56.4 | 636.4 | 675.2 | 0.65 |
| | | 2 | 254.5 | 54.7 | 695.4 | 716.3 | 0.64 |
| | | 3 | 294.5 | 65.4 | 636.4 | 675.2 | 0.64 |
| | hotdir | 1 | 3,075.5 | 10.8 | 14.1 | 25.4 | 0.94 |
| | | 2 | 2,987.5 | 11.1 | 14.5 | 26.1 | 0.95 |
| | | 3 | 3,219.0 | 10.2 | 13.2 | 22.5 | 0.95 |
| | append | 1 | 3,902.5 | 11.1 | 17.8 | 34.1 | 0.99 |
| | | 2 | 3,997.0 | 10.8 | 16.8 | 30.3 | 0.99 |
| | | 3 | 3,684.5 | 11.4 | 20.0 | 30.3 | 0.99 |
| | texture | 1 | 195,456.5 | 0.128 | 0.954 | 21.9 | 0.99 |
| | | 2 | 207,132.0 | 0.124 | 0.873 | 18.3 | 0.98 |
| | | 3 | 203,740.5 | 0.124 | 0.873 | 21.9 | 0.99 |
| bounce | render | 1 | 10.0 | 3,534 | 7,850 | 7,850 | 0.00 |
| | | 2 | 20.0 | 855.3 | 5,346 | 5,346 | 0.00 |
| | | 3 | 19.0 | 408.5 | 5,190 | 5,190 | 0.00 |
| | hotdir | 1 | 23.0 | 3.94 | 4,611 | 4,611 | 0.00 |
| | | 2 | 30.0 | 3.83 | 2,709 | 2,709 | 0.13 |
| | | 3 | 17.5 | 3.83 | 2,553 | 2,553 | 0.00 |
| | append | 1 | 6,256.0 | 0.393 | 121.6 | 270.1 | 0.87 |
| | | 2 | 6,212.0 | 0.405 | 114.6 | 342.1 | 0.86 |
| | | 3 | 6,273.5 | 0.405 | 108.0 | 278.2 | 0.73 |
| | texture | 2 | 212,783.5 | 0.124 | 0.823 | 17.8 | 0.99 |
| | | 3 | 198,562.5 | 0.128 | 0.926 | 20.6 | 0.98 |

None missed a task. The 28 s were too few: they ran out before `counter` ended in all six runs, and
before `texture` ended in the first `bounce` run.

## What it shows

- **Neither policy carries the peak.** `defer` manages about half of the 2,000 tasks a second and
  misses thousands, so its p99 is no valid figure for the job. `bounce` did not end in four times the
  run's length.
- `bounce` starves whole nodes in `render` and `hotdir`, even with only 8.
- `bounce` does more appends than `defer` at 8 nodes, with a p99 about six times as long.
- In each 96-node `defer` run the logs had three masters' warnings that changes of membership must
  wait for the view's store, and one refused connection at the block store. The cause was not looked for.
