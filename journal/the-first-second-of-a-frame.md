+++
topic = "speed"
about = "every event of a tile and a publish, and three waits that only a job's start has"
+++

# The first second of a frame

**Two nodes that open a file with `O_CREAT` to write, in a hot directory, make it hot from their lookups. A walk through a directory that has just turned hot no longer passes for a `stat` of it.**

The first two seconds of the main job set its p99. a10e35c2 is a trace of every kernel request, notification, lock message, call, job, commit and read of `/proc`. It ran on 96 nodes, in `quick` builds, at about half of the peak, which fills the cores as the peak does.

## A tile and a publish

This is one warm task's order. Only what is in brackets is not waited for. The times are means of seconds 3 to 5.5.

| Tile | Beyond the node |
|---|---|
| GETATTR of the directory, LOOKUP | At a node's first sight of a frame, 0.45 of tasks: a master, then `Meet`, 1.1 ms. A tip saves most `Find`s |
| GETATTR, OPEN, GETATTR for `fstat` | `Describe`, 1.5 ms |
| READ | Three spans in one packet; `Prepare` and its commit, 4.0 ms; the disk |
| One or two more READs | |
| WRITE, FSYNC, with one job for the mapping | `Write` and its commit, 4.6 ms |
| FLUSH, (RELEASE, with one job to drop the pages) | (The spans go back; `Withdraw`) |

| Publish | Beyond the node |
|---|---|
| Two GETATTRs of the directory, LOOKUP | `Reserve`, 1.5 ms |
| CREATE, GETATTR, WRITE, FSYNC, FLUSH, (RELEASE) | A commit, 1.7 ms |
| Four GETATTRs, two LOOKUPs, RENAME | `Claim`, 1.1 ms |

A whole task made 10.3 calls to hosts, and read 28 files of `/proc`. Its commits wrote 102 KB of data, 4 KB of other blocks, and 16 KB of records, which are 8 KB twice.

**Leads that were not there.** The frames' directory turns hot at its second create and stays so, and nothing recalls it again. The roll call of `/proc` made 0.7 of those reads.

## A new file's way to hot

A master counted only handoffs to writers, but each painter comes first as a reader, with its lookup. So one new frame went from its maker to two readers, to a writer, to fifteen readers, and only then to all. That was about eight round trips to a master in a row, and took 360 ms.
The kernel holds a directory's lock through the lookup of an open that may create. So each node that met such a frame could meanwhile open no other frame, and no frame's log.
A frame whose painters seldom meet never turned hot at all, since each gives the lock back with its loans. Each tile then paid for a whole handoff.

| Option | Verdict |
|---|---|
| A file that is made in a hot directory is born hot | Most have one writer, which is far faster with the lock |
| A crowd of readers in the queue heats it | That is also what a newly published texture looks like |
| A fault asks for DF if another node has just changed the file | It would catch a file that is handed from one node to the next, and rests on their clocks. Not built |
| Every invitation counts, even with nobody to call back | Built first. It also turns directories hot a step sooner, which nobody had asked for |
| **A lookup for an open that writes, and may create, counts as a write** | Built. It asks for the shared mode with `Deferral::Invite`, which an older master takes for a plain read |

A lookup does not say whose it is. But each walk through a hot directory has just had its call read from `/proc`, so the flags cost nothing. They are only a hint. A create that has lost its race needs none.

## One walk stopped all reservations

To show a hot directory's times, its host recalls every reservation, and grants none for a second. A walk gets an outline instead, but only if its node had one already.
So the first walk of a node that had known the directory before it turned hot counted as a `stat`. One such request, 0.4 s into the job, doubled the calls of every publish until 1.4 s. The node now fetches the outline first.

## What each gave

Single runs, of the first 1.5 s. The machine was shared, so the counts say more than the times.

| | Before | With the outline | And lookups that heat |
|---|---|---|---|
| `Reserve` and `Claim`, for each task | 3.95 | 2.49 | 2.33 |
| Inodes' locks that were given up | 0.41 | 0.27 | 0.18 |
| Requests for `Open` and `Watch` locks | 0.23 | 0.14 | under 0.04 |
| The slowest lookup of a frame; create, ms | 232; 176 | 304; 450 | 69; 74 |

The lookups' part was also run by itself, once, with two clusters side by side: 16 nodes, 1,500 processes and 50 tasks a second, so that painters seldom meet. It saved work, and no time.

| For each task | Without | With |
|---|---|---|
| Tiles that went to a host | 0.62 | 0.88 |
| Commits | 6.7 | 5.5 |
| Waits for an inode's exclusive lock | 0.38 | 0.07 |
| The tile: median, p99, ms | 7.7, 26 | 7.9, 30 |
| The whole task: median, p99, ms | 26, 108 | 26, 163 |

## What was left

| Idea | Why not |
|---|---|
| Tell near from far by the quickest renewal of the lease | A third of the nodes took the disk for far, since their only loads of blocks came at the busy start. They then prepare each window twice. I built this, but a renewal takes 190 to 430 µs, and the limit is 250 |
| Send `Prepare` beside the request for spans, and only once | The layout must be from after the grant. Only clocks could show that, and a wrong one is a stale page |
| A node's first create asks for its gate and its first inodes' locks at once | It saves one trip, once. It was in the last column above, and was taken out unmeasured. It moved every story's dice, and `a_home_that_fails_costs_one_short_wait` then took 609 ms more where it allows 600, so that story has little room |
| Let `Withdraw`'s answer share a packet | It saves under one wake of a task's 84 |
| Have the kernel keep a hot directory's mode, but not its times | It would save ten requests. But a reply renews everything, and a `stat` could come before any notification that followed |
| Query the mapping for `msync` without a job | The query can wait for the program's own lock on its memory |
