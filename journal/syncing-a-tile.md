+++
topic = "speed"
about = "why release 0.6.0 collapsed at the peak"
+++

# Syncing a tile by its pages' locks

**No task may do work in proportion to the tasks in flight.** Release 0.6.0 had one step that did, and it fed itself.

## The problem

Offered 2,000 tasks a second on 96 nodes and 32 cores, 0.5.0 did them all at 12 ms of processor time each. 0.6.0 did 997 and 1,094, at 35 and 32 ms, with a p99 of 16 s.

A trial build of 0.6.0 had a switch for each fix that had come since. Each row is one run of the peak. Equal runs differ by about 0.2 ms.

| Fix | Only this on: ms more | Events more for each task | Only this off: ms (33 with) |
|---|---|---|---|
| [`msync` calls every storer](bugs/fdatasync-skips-other-nodes-stores.md) | 1.1 | 5.8 calls, 9 kernel requests, 0.5 commits | **15.4, and no collapse** |
| [Loans](lending-blocks-to-holes.md) | 1.0 | 3.9 calls, 1.5 commits, 2.1 disk requests | 23.5 |
| [The record of losses](a-record-of-losses.md) | 0.6 | 3.7 calls, 1.1 commits | Not run |
| [The search for waiters](bugs/futex-stays-on-its-node.md) | 0.6 | 28 files of `/proc` | 28.3 |

Alone they add up to 3.3 ms. Together they cost 21, because of a loop:

1. A tile's `msync` has the host call every storer of the frame. Each drops its writable pages, in the middle of its own tile.
2. Each faults again, which needs a new entry and a new loan, while it holds its spans.
3. Its neighbours stop waiting, split the spans, and go page by page.
4. A tile lasts longer, so more nodes are in the frame, and each `msync` hits more of them.

The steps are from reading the code, and the counts agree: storers called for each task rose from 2.9 at half the peak to 6.9, and faults of one page from 1.6 to 8.4.

**A wrong guess** was the wait for every thread of the machine. It came less than once in 200 tasks.

## The options

FUSE does not say which range an `msync` has.

| Option | Against it |
|---|---|
| `msync` covers only its own node's stores, as in 0.5.0 | It lost a confirmed store |
| Share the rounds of calls among syncs | 0.6.0 does. Each round still stops every painter |
| **Look the range up in the caller, and go by its pages' locks** | Chosen. It reads one file of `/proc`, and makes one query on a helper thread |

A page's lock leaves a node only once its stores are durable, or their loss is recorded. So if all the range's locks are here, nobody else can have an unsaved store to it.
Up to eight pages that have left are taken shared, which saves their holder's stores. With more, or if the look fails or takes 2 s, the sync calls every storer as before.
Nodes of 0.6.0 record a loss a little after the lock has left, so this needs level 16.

## What came with it

| Change | What it ends | Why the bug stays fixed |
|---|---|---|
| A host's answers say whether the file has ever lost anything | A call at each open and each tile's sync | Any other file is asked about as before |
| Waiters are searched for only if the file has a handle that is a second old | All of this job's searches, which raised the p99 fivefold | A waiter's mapping keeps its handle open |
| The mapping is found by `PROCMAP_QUERY` | Reading all of a renderer's `maps` | Before Linux 6.11 it reads `maps` |
| A node leaves the record at its last close | A false alarm from a crash in the next 2 s | The sync's round of calls used to do this |

## The cost

- A tile's `msync` no longer saves other nodes' stores outside its range. One machine would not either.
- A wake-up can be 1.25 s later in a file's first second.
- A user who blocks the threads that look at mappings makes others' `msync` take 2 s and the old path. That was not tested.

[`tile-msync-skips-neighbours-store`](../tests/bugs/lost/tile-msync-skips-neighbours-store.py) checks the page that two tiles share.
