+++
topic = "speed"
about = "a host tells a log's readers before the append, which ends a wrong answer, and the append's wait for two commits"
+++

# Telling readers first

**Conclusion.** A size that a host tells is no longer a fact. So it can be told before the change, and needs no commit. An append to a log that has readers is now answered early, like any other.
On 96 nodes, an append to the shared log and its share of the reviews went from 4.4 calls and 0.64 commits to 1.5 and 0.12. The code is in `fs::hot::proposals`.

## The problem

[A failed append reached `sendfile` late](bugs/failed-append-reaches-sendfile-late.md). And the main job's shared log always has readers, so each append waited for the commit under way, for its own, and for the telling.
A kernel passes one append at a time, so [tasks queued behind it](where-the-time-goes.md).

Both came from one rule: a watcher took a told size for one that the file durably had.

## Options

| Option | Against it |
|---|---|
| Tell readers the tail, after the append | Not built. It spares the commits, but leaves the wrong answer. Each reader becomes a keeper, and a dead host's late message must be told from a live one's |
| Tell a size with room to spare, so that most appends need no call | Not built. `FIONREAD` and the position of the reader's own appends would be wrong all the time |
| Let `stat` show an append that the reader keeps in a tail | Not built. What another node has seen could then be undone |
| **Tell first, and keep told sizes apart from described ones** | Each group waits for one call to each reader, and a failed change needs a way back |

## How it works

- **One check, in `Site::transact`.** A transaction that would grow the file past a reader's size is undone, the readers are told, and it runs again. So no size is told that a full volume would refuse. An exclusive holder already worked so.
- **A node keeps two sizes.** Programs are shown only what a host has described, which is durable. The kernel may keep the greater one that it was told. `SEEK_END` returns the kernel's, so it asks whether that has come true.
- **An open needs no commit and no tail.** Its answer tells the newest size, even a proposed one, so a new reader never sends a proposal round again.
- **The last of a race tells the appenders with no commit too.**
- **The way back is a shrink.** If a proposal fails, and the file has not reached its size 100 ms later, the host ends the deferral and has the watchers ask. After a host's death they ask anyway.
  A description waits for the proposals before it, so a node that misses both learns from its next one.
- **A failed proposal lasts until its telling has ended**, and a fill of the last page waits for it. Otherwise the late size would uncover that page's zeros.
- **Every short append enters the tail**, even one that must wait for its commit, such as the host's own. Before, one such append made all behind it wait, and on a busy log the tail never began again.
- **A tail holds 64 appends or 16 KiB**, and a commit is asked for at a quarter of that. No group waits for a commit unless the disk has stalled.

At level 15 a host tells after its commit, as before.

## What each change gave

These are quick builds on four cores of a crowded machine, so only the counts are steady. Each is one run. On 96 nodes, 1,000 programs open the shared log, append a line and close it, 2,000 times a second. One in ten then opens it to read, and calls `fstat` and `pread`.

| For each append | Calls | Commits | Packets | Wakes of threads that raise a size |
|---|---|---|---|---|
| Before | 4.4 | 0.64 | 5.9 | 4.7 |
| Telling first, with the longer tail | 5.5 | 0.11 | 10.9 | 5.1 |
| With the two rules below | **1.5** | 0.12 | 4.1 | 0.2 |

The two rules were added together. A trace at the host shows what each did:

| Rule | Measure, in 18,000 appends | Before | After |
|---|---|---|---|
| A proposal that relieves the last of a race has raced itself | Calls to nodes that only append | 53,068 | 623 |
| | Opens that called the host, of which 1,800 are the readers' | 8,984 | 2,184 |
| A group waits 1 ms for each reader since the last telling, but at most 50 µs for each active appender | Calls to readers | 32,676 | 2,756 |

The first run filled its cores, which kept readers open for longer. So part of the second rule's gain is the first's.

**My wrong guess** was that taking the commits out could only help. They had also paced the tellings, and had kept each race going.

### Flat out

One program on each of 64 nodes appended to one log, on the same four cores, which were full. The builds ran in turn, twice. The later one also has other changes, such as our own TLS records.

| | Before | After |
|---|---|---|
| Appends a second | 9,448, 9,204 | 12,613, 11,489 |
| Median, ms | 5.3, 5.3 | 2.5, 3.5 |
| p99, ms | 27, 29 | **41, 46** |
| The slowest node's share of the mean | 0.83, 0.77 | **0.57, 0.51** |

That is far from the aim of three times. Commits used to make the nodes take turns. The host's own appends still wait for one, so it is probably the slowest, which I did not check.
In a profile of the host, copying, encoding and encrypting took under a tenth, and sleeps and wakes over a fifth. It was not timed at full size.

### Tried only on paper

A task's two appends still make about 12 kernel requests and 7 reads of `/proc`.

| Idea | Against it |
|---|---|
| Give a log's attributes a timeout, so that an open sends no `GETATTR`. A write makes the kernel distrust only the size and times | From that reply until the write, a `stat` would be answered from the cache with an old size |
| Send a quiet log's append as "only at this offset", and read the caller's stack only if that fails | A second call for each append that has raced costs about as much as all the reads that it saves |
| List a frame's appenders as keepers at their lookup | It would hide part of the first append's commit, and save none |

## A node still cannot have two appends under way

`fuse_dio_wr_exclusive_lock` takes the inode's lock exclusively for `IOCB_APPEND`, and for any write past the kernel's size, whatever `FOPEN_PARALLEL_DIRECT_WRITES` says. I read that in the source of a recent kernel, and ran nothing.
So [the earlier finding](what-an-append-costs.md#a-node-cannot-send-many-appends-in-one-call) stands, and the cure for the queue is a short append.

## What it costs

- A reader's `fstat` of a busy log now nearly always waits for a commit, since what it shows must be durable.
- An early answer carries up to 16 KiB.
- A log that has readers now lists its keepers, so [their false alarm](bugs/two-deaths-hide-lost-append.md#the-cost) applies to it too.
- `FIONREAD` can [count a failed append's bytes](bugs/fionread-beside-growth.md) until they are taken back.
- An append that follows a failed one [can be refused](bugs/position-counts-failed-append.md).
