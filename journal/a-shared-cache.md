+++
topic = "speed"
about = "why a home takes the file's lock, and when it is asked"
+++

# A shared cache of clean data

## The problem

Each node read each texture from the disk. On 96 separate machines the peak drew 1 GB/s through the store's link, and every commit queued behind that. A thousand nodes would draw ten times as much.

## The design (3f727d11)

Only the last row of each table was built. The others were reasoned about.

| What keeps a chunk true | Against it |
|---|---|
| A stamp that the master mints with a shared lock | Every holder must learn it anew after a rebuild. It would spare the homes their locks |
| The version of the contents in the inode | A crash can leave new bytes on the disk under the old version |
| **The home takes the lock too, and keys the chunk by its tenure** | A miss costs a third round trip, and a writer has the homes to call back. But there is no new rule, and no recall |

| When a home is asked | Against it |
|---|---|
| Always | A backup, or a file's only reader, would move each byte twice and empty every home |
| If the disk's least round trip is long | A near array can be the one whose link is full, and a quick SAN can have a slow network beside it |
| **If two others share the lock, and this home has lately been about as quick as a miss should be** | The first two readers go to the disk as well as the home |

Slow answers count only when they come in a row, so one late answer costs nothing. A farm on one machine is ruled out by its addresses, since the noise of its busy processors would decide otherwise.
In the first 6 s of the peak on 96 such nodes, no read came from a home.

A farm of a thousand is split into eight circles. With one, a chunk could bring its home 128 MB at once, and every node would need a connection to every other.

**My wrong guess** was that a node's other reads would keep its idea of the disk's speed fresh. After a jam, a node that got all from homes never learnt that the disk had recovered: it asked slow homes for 215 chunks of 256. It now reads about one a second from the disk.

## How it was checked

Five stories are in the simulator's `shared_cache.rs`, and its random runs use the cache too. `audit run shared-cache` passed three runs of three. The two that were counted had over 500 reads from homes each.
A build that left the tenure out of the key failed two stories, one of 60 seeds of `files`, and the audit, with 33,530 violations. No test has a farm of more than one circle use it on purpose.

## The question for separate machines

On one machine the cache is not used, and a delay that is put on the store's answers fills no link. So only separate machines can say:
**does the cache take the reads off the store's link, and do tasks then wait less, though a miss takes more round trips?** The smallest farm in which most reads can be hits is a quarter of the studio's, 24 nodes at 500 tasks a second.
Every answer must also be right when a home's machine, and the store's, lose their power.

## The answer

The store had 8 cores, and three masters and 24 nodes had 2 each. They were 1.3 to 2.8 ms apart, over tunnels that use the machines' own cores, and speeds vary between runs.
Each run offered 500 tasks a second for 20 s, on a new library of 1 GiB. Every answer was right. The first two builds are unguided, and the third has later changes too.

| The store's `fsync` | Build | Tasks/s | Missed | Median, ms | p99, ms | Read from the store for each task, kB |
|---|---|---|---|---|---|---|
| 1.5 ms | 0.3.0 | 508, 494 | 0 | 63, 80 | 385, 636 | 435, 440 |
| | With the cache | 503, 495 | 0 | 83, 62 | 517, 322 | 249, 250 |
| | b5df9ad1 | 500, 505 | 0 | 78, 67 | **1,500**, 600 | 257, 255 |
| 17 ms | 0.3.0 | 289 | 3,150 | 4,892 | 14,179 | 553 |
| | With the cache | 336 | 1,829 | 3,234 | 11,193 | 294 |

Offered twice as much on the slow disk, they did 212 and 292.

**The cache takes 43% of the reads off the store, and at this size the waits show no gain.** The link was far from full. A task asks a home 3.8 times.
A run still read 2.5 GB. By estimate, 1 GB is the library once, and the rest is each file's first reader, frames and outputs. Those were not counted apart, and 96 nodes were not run.

**A disk that is slow to flush stops the farm well short of its peak**, with or without the cache. The longest step was then the appends, at over 3 s. Our guess is that each waits for the host's commit while a reader has the log open, and that a node's kernel lets them in one at a time.

In one run at 240 tasks a second, a node's machine lost its power, and 14 s later the store's, for 2 s. The other nodes had no error and missed no task, and the longest took 6.8 s. Every answer was right.
The lost node's own record went with it, so its 173 tasks were taken from the shared log. The volume was not given to `fsck`.

The timing scripts are in d520267c.
