+++
topic = "speed"
about = "why there is still no lock for a run of inodes, no thinner open and no smaller read-ahead; a walk's listings; two cures for a cold start that gained nothing"
+++

# What is left to gain in reading

**A lock for a run of inodes could save at most 2.6% of a task, and a thinner lookup, open and close at most 3.5%. Neither was built.** [Huge pages](huge-pages-for-a-daemon.md) saved more than either could.

The load is `render` at the peak's rate for each node, unless a table says otherwise. Clusters that are compared ran at the same time on the same cores of a crowded machine, with the store in memory, and a node of its own wrote the textures. Each figure is one run. Every answer was right.

## A lock for a run

Its imitation saved 7% of 0.5.0, which was before [guesses](guessing-without-waiters.md). No design can beat nodes that have every lock and inode beforehand, so six such nodes ran beside six cold ones.

| For each task | Cold | With everything |
|---|---|---|
| Processor, ms | 9.02 | 8.79 |
| The same in the first 2 s | 11.00 | 9.64 |
| Of that, the masters and the textures' writer | 0.94 | 0.26 |
| Lock requests | 18.8 | 6.4 |
| Reads of the disk | 7.08 | 6.88 |

So inodes, witnesses, sums and directories together cost 0.2 reads a task. A cold texture is one request for its bytes already.

**My wrong guess** was that the first seconds' many requests were dear. Three farms of 32 nodes, with one master each, ran two thirds of the rate for 4 s. A master's time goes on its wakes, so five times the requests cost it less.

| For each task | No guesses | As it is | With a rest and [timed reads](#a-nodes-distance) |
|---|---|---|---|
| Lock requests | 15 | 75 | 56 |
| The master, ms | 0.39 | 0.35 | 0.36 |
| All processes, ms | 10.32 | 10.17 | 10.21 |
| Waiting for locks, ms | 8.2 | 8.1 | 7.4 |
| p99, ms | 141 | 145 | 129 |

A bit for each inode would only make that cheap part cheaper. The dear part is the misses, and in its first second a node reads fewer than two files of each run, so by reckoning it would have about as many. Against that, every shard would be rebuilt when the level rose.

**The rest** (dde74235) let a node have one batch of guesses out, and then wait 32 times as long as that had been held up. On 7 nodes that filled their cores, the p99 was 385, 226, 675 and 446 ms with it, and 363, 278, 760 and 397 without. It was taken out. It was not tried on 96 nodes at the full rate.

## A thinner path

These are shares of the nodes' time, in one profile of eight nodes with huge pages. The nodes are 53% of a task there. They include the requests for frames, logs and outputs, which no path for unchanging files would serve.

| | Own code, % | In the kernel, % |
|---|---|---|
| Lookups | 4.1 | 2.6 |
| Opens | 1.7 | 1.2 |
| Releases and flushes | 0.8 | 0.6 |
| Guesses | 0.3 | 0.2 |

`dispatch` itself was about 1.5%, in another profile. A plain lookup, open, flush or release already starts no task or timer and looks at no thread. It still allocates, and a lookup makes one notification, to see that [the decoy](attributes-with-each-lookup.md) is there: 0.9% in a job's first second, and 3.5% of a `du`.
The kernel's FORGET of the decoy cannot replace that, since requests can overtake it. Instructions were not counted again, and **the aim of 2,000 is still missed.**

## Reading ahead

The job's tiles need 4.3 reads and 279 kB a task. The kernel's window of 128 KiB does fetch more, but half of that window gains nothing, since a frame's faults then take more requests.

| For each task | 128 KiB | 64 KiB |
|---|---|---|
| Read from the disk, kB | 450 | 391 |
| The kernel's READs | 7.2 | 8.9 |
| Processor, ms | 10.16 | 10.15 |

## A walk's listings

A walk's batch began at its second miss in each directory, and read each master's share of the inodes by itself. Now it begins with the listing, if the last one was followed, and reads once all have answered. `rm -r` is left out, since it takes the same locks exclusively.

| `du` of 400 directories of 100 files, in turn | Before | After |
|---|---|---|
| Reads of the disk | 7,490, 6,785 | 4,386, 4,185 |
| Cold, s | 2.36, 2.05 | 2.25, 1.92 |
| Again, s | 0.97, 0.73 | 0.96, 0.94 |

The second column has huge pages too, so the times show next to no gain. Half of a cold `du` is the kernel's lookups, which a warm one makes too.

## A node's distance

A node is [far](round-trips-on-separate-machines.md) if its quickest load took 250 µs. In a trace of a slow build on 96 nodes, a third took themselves to be far in a job's first second, and guessed all the more.
So a node was made to time up to 24 reads in its first 4 s (4ade9e93). On eight nodes no count or time changed, and its story passed without it too, so it was taken out. It was not run on 96.
Its reads shifted the simulator's seeds, and `masters_that_stand_still_together_are_not_benched_by_the_first_to_run_again` fails at that commit: a master benches both others 4 ms after its own pause. That fault does not depend on the reads.
