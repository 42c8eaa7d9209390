+++
topic = "speed"
about = "what a cold node does in its first tasks, and what was cured"
+++

# The first second, again

[An earlier look](a-cold-start.md) merged nothing. This one timed each step of each node's first tasks, and traced one node's system calls.
All figures are from `quick` builds on three cores of a crowded machine, one run each, so only the counts and the large ratios mean much.

## What a cold node does

With 12 nodes at 3 tasks a second each, a node's first task took 153 ms, its second 100, its third 53 and its ninth 42. Those are medians, at 80e81ad7.

| Cause | How it showed | Cure |
|---|---|---|
| Its first tile starts a search of every thread on the machine, for waiters on a futex | 8,400 of the 11,000 lines of the trace | [Only files that stay open count](syncing-a-tile.md) |
| Names had to earn their timeouts | 38 lookups a task, against 23 later | [Timeouts from first sight](long-timeouts.md) |
| Each new texture costs a read of its leaf | 1.9 reads of the disk for each read, in place of 1.3 | [Windows](windows-for-growing-files.md) |
| Each texture's first reader waits for its writer | 0.52 callbacks for each read | [A guess asks the writer to share](guessing-without-waiters.md) |
| The writer then puts the inode and its witness in place | 4.6 places written for each read | Below |

**Wrong guesses.** The trace has no dialling, no handshake and no search for a group: those are done at the mount. A node takes about 1,000 page faults in its first second, and starts three threads. Those were left alone.

## Placing a finished writer's blocks

Blocks stay in the journal for 30 s, so that one which changes often is placed seldom. A job that started sooner made the library's writer place thousands of inodes in its worst second, each with a reader waiting.

Now a node with 256 or more blocks to place does so once 2 s have added none. Fewer take one write when they are wanted. It keeps its locks, so a writer that comes back pays nothing, and its journal is shorter to replay.

| For each read of a texture, in the first 2 s | Without | With | Nodes that had every lock |
|---|---|---|---|
| Places written | 4.59 | 0.03 | 0.03 |
| Callbacks | 0.35 | 0.16 | 0 |
| The store's processor time, ms | 0.273 | 0.152 | 0.168 |
| All processor time, ms | 1.385 | 1.227 | 0.878 |

The method is that of [the guesses](guessing-without-waiters.md#figures).

## All together

This is the whole main job, on six nodes at 48 tasks a second for 45 s. Two clusters of one build ran at the same time, once, with and without the windows, the guesses and the placing. The switches are in 2391cc8c. Every answer was right.

| For each task | First 21 of each node: without | With | All: without | With |
|---|---|---|---|---|
| Processor time, ms | 19.7 | 17.8 | 15.0 | 14.1 |
| Wait for textures, ms | 22.7 | 16.2 | 10.4 | 8.6 |
| Reads of the disk | 17.0 | 12.8 | 10.7 | 8.0 |
| Callbacks | 5.8 | 3.4 | 1.63 | 0.45 |
| Packets | 117 | 101 | 76 | 66 |
| Lock requests | 30 | 66 | 17.7 | 18.6 |
| Median, ms | 47 | 40 | 29 | 27 |
| p99, ms | 133 | 145 | 111 | 108 |

**No gain in the p99 was shown.** The first one is about the second slowest of 110 tasks. A node's first tasks still cost over a quarter more than its later ones, and nothing here was run at full size.

A writer could also share its finished files unasked. That was not built: `tar x` and then `chmod -R` or `rm -r` would pay a round trip for each file.
