+++
topic = "speed"
about = "the peak's first two seconds, which set its p99, and the cures that were tried and left"
+++

# A cold start

**Conclusion.** A task in the first 2 s costs only a tenth more than a later one. But the later ones already fill 25.4 of 32 cores, so that tenth is a queue, and it holds most of the tasks that take over 250 ms.
The largest part is lookups. Two changes took a quarter of them from the first second, and most callbacks. **They showed no gain in the p99, and neither is merged.**

All builds here are unguided, with frame pointers. The tools and the imitations are in 915431cd. Each "p99" is the time of the task that would be the p99 of a run of 20 s, if no later task were slower.

## Where the excess is

96 nodes, 2,000 tasks a second. Processor ms for a task, from two profiles. The first three rows are from one, and the others from the second.

| | First 2 s | From 5 to 7.5 s |
|---|---|---|
| All | 14.68 | 13.33 |
| The nodes' loops; the load | 9.24; 2.81 | 8.70; 2.27 |
| Masters; store; the textures' writer | 0.51; 1.60; 0.15 | 0.40; 1.53; 0.09 |
| Lookups in the nodes; `stat` in the load | 1.43; 0.50 | 0.88; 0.20 |
| Page faults in the nodes; in the load | 0.14; 0.38 | 0.04; 0.22 |

**Wrong guesses.** Handshakes, first allocation groups, helper threads and searches of new threads are not among the largest differences. The first two are done at mount.

## Imitations

One run of 8 s each, on 96 nodes. The host was quieter in the last three, so only large differences mean anything.

| | p99, ms | Tasks over 250 ms, due before; after 2 s |
|---|---|---|
| None, the machine's first run | 3,572 | 3,748; 11,268, and 87 missed |
| None, under the profiler | 519, 552 | |
| The writer shares its idle locks before the job starts | 554 | 2,397; 181 |
| That, and no guessing of inodes | 442 | 1,572; 113 |
| Every name cached at first sight, and a directory quiet after 3 s | 407 | 1,242; 1 |
| 24 MiB of heap touched at mount, which an idle node cannot afford | 457 | 1,615; 27 |
| All four, under the profiler | 283 | 601; 0 |

## What was built

1. **Names in a quiet tree** (4a7bf4ee). A directory that has changed in the last 10 s gives timeouts of half the time since *this node* got its lock, so each node begins at nothing. The change counts its own age too.
   And a subdirectory of a quiet directory is cached at first sight. Files and missing names still earn their time: by reasoning, nodes that race to make or take one name would otherwise wait out its timeout.
   It fails `the_maker_of_a_directory_keeps_names_only_briefly_once_others_come_to_it`, and its own new test (80d81ae1). Neither failure is traced.
2. **Sharing in a rush** (2cc28765; its test, in a6e07e28, was not run). After 64 first readers in a second, a writer shares up to 2,048 finished files unasked.

They were measured only together. The lookups should be the first's doing, and the rest the second's.

| For a task in the first second, on 3 reading nodes | Before | Both |
|---|---|---|
| Lookups | 35.9, 35.9 | 27.5, 27.6 |
| Callbacks | 7.2, 7.2 | 2.3, 2.2 |
| Packets | 106, 104 | 86, 84 |
| Places written | 17.3, 17.1 | 21.1, 23.6 |

| 48 nodes on 16 cores of a shared machine | Before | Both |
|---|---|---|
| p99, ms | 170, 96 | 205, 130 |
| Median of the first half second, ms | 127, 80 | 176, 111 |

So both pairs were worse, though by less than two runs of one build differ. I suspect the second change, which moves the work for 4,096 files into the worst half second. That is not traced.

## What is left

Sharing is free only before the job starts, but then every writer pays a round trip to change an old file again. Only the four imitations together came near 250 ms.
The queue also shrinks with every steady cost that goes: a tenth off a task would add two fifths to the idle cores.
