+++
topic = "speed"
+++

# Spans of pages, which split where nodes meet

## The problem

A task writes one tile of 4 to 28 pages through a mapping. The kernel reads 32 pages around the first fault and 32 more after them, and any of those can be stored to without a word.
With [a lock for each page](a-lock-for-each-page.md) that was 63 lock requests, and as many demotes. Two more calls to the host came before the first byte: one to become a storer, and one to ask where the pages lie.
The step alone took 5.3 ms of processor time at 6222ede, on 24 nodes at 250 tiles a second, the idle cluster's 0.9 ms included. By its profile, the work for each lock added up to about 0.5 ms.

## The options

| | Lock requests for a tile | Round trips before the disk | What is new to get right |
|---|---|---|---|
| A lock for each page | 63 | 2.7 | |
| Ranges at the host | 0 | 1 | An exchange at each change of host, blame for a late recall, a minimum hold, and a view in `glockworks locks` |
| True ranges at the masters | 1 | 2 | A second lock protocol |
| One lock for each 128 KiB | 3 | 2 | Nothing, but neighbours flush each other |
| **Spans that split** (58be16af) | 3 | 2 | One rule: a page needs its span whole, or its span shared and its own lock |

**Ranges at the host were imitated**, at 77438c8, with no care for a change of host. They took a whole task from 71 lock requests to 4, and saved 6% of its time, give or take 4.
They also took `counter` from 2,030 a second to 1,226, probably for want of a minimum hold. Waiting up to 40 ms for a neighbour changed nothing there.

Spans remove the same work for each page, and leave one round trip to a master: about three wakes, or 0.15 ms. In return they are ordinary glocks.
The model checker, the rebuild of a shard, the minimum hold, the blame and the operator's commands all cover them as they are, and no host has anything to hand over. That decided it.

A span is only ever *tried* for whole, so it is only called back to be shared. Its holder then takes the locks of the pages that it has used, and keeps them. Nobody is flushed for a page that it does not share.

- **Short requests do not try for whole spans.** By counting, a second writer in a span would otherwise wait five round trips where it had waited one. So `counter`, logs and small strided writes lock pages as before, and ask for the shared span in the same message.
- **One call must not take a span twice.** A write past the end also locks the old last page. If both lay in one whole span, it would wait for itself. That was found by reading, and has a story.
- **A node becomes a storer in the call that asks where its pages are.**
- **A read's locks go back after 50 ms.** A host kept those of every tile that it had read for a reviewer, and each would refuse the windows of four neighbours.

With [cheaper retaining](what-retaining-pages-costs.md) and commits that are one request, the step took 4.4 ms, 3.6 lock requests and 65 switches of thread, against 5.3, 63 and 79. Each is one run on a busy machine.
The nodes' loops fell from 2.85 to 2.42 ms, and the masters from 0.25 to 0.19. `counter` on 12 nodes did 619 a second before and after.

## When neighbours collide

At the peak a tile has its spans for about 5 ms, and by reckoning under 1% meet a neighbour. Under overload it has them far longer. On 24 saturated nodes with one live frame, a third of first windows were refused.
Such a tile then goes page by page, at about twice the cost. So overload fed itself.

These are for the step alone, with 38 processes on 24 nodes that all work in one frame. A tile that meets nobody takes about 57 switches.

| After a window is refused | Switches | Lock requests | READs | Longest tile, ms |
|---|---|---|---|---|
| Share at once | 95, 92, 84 | 22, 22, 18 | 6.7, 6.8, 6.2 | 313, 295, 565 |
| Try 3 more times, each after as long as this node's last tile took | 74 | 11 | 4.7 | 783 |
| The same, 8 times | 73 | 11 | 4.4 | 1,149 |
| **Try 3 more times, each after 8 of its own round trips** (0b89d1aa) | 82, 78 | 16, 14 | 5.2, 4.8 | 433, 322 |

The second saves more, but a tile's time includes its program's computing. Programs that compute with the frame mapped would have taken turns beside idle processors. A round trip measures only how busy the farm is.
Queueing for the whole span was rejected by reasoning: a callback cannot be taken back, so a neighbour that stayed would be flushed.

## Several programs on one node

They shared one set of guesses for the file, so each spoilt the other's count of windows. And spans went back only at the file's last close, which on a busy node never came.
Now each run of faults has its own guesses, and each close gives back the spans that no other handle has faulted near.

These are single runs of the step alone, with 32 processes on 8 nodes in one frame.

| | Switches | Lock requests | Callbacks | Disk reads | The slowest node's share |
|---|---|---|---|---|---|
| Before | 91 | 30 | 1.7 | 2.8 | 0.42 |
| The first version | 101 | 22 | 0.6 | 5.1 | 0.76 |
| **Now** | 76 | 17 | 0.65 | 3.7 | 0.71 |

I had forgotten that every `mmap` drops all of the file's pages. The first version took each refault for a new tile, and fetched two windows again. In the whole job on those nodes the switches did not change.
Such an `mmap` also writes the other programs' dirty pages back one by one, and each is retained by itself. That is the largest cost left in a crowded frame: 2.9 write-backs for a tile, in place of one.

## One mapped writer still makes a file hot

For a while a file turned hot only with two writers. A reader then took a mapped writer's whole lock, and a late store had no lock left to be written under.
`overwritten-late-store-gives-eio` and `late-store-mixes-with-write` showed it. So a writable fault and a write-back count any other node as a rival.

## Old frames' locks

A closed frame leaves no span or page locked. Its inode's deferred lock stays, and so does its log's. By counting, and not measured: at the peak on 96 nodes that is 0.7 locks for each task, or 15 a second on each node.
A node caches 43,690, so evictions begin within the hour, and no short run shows them. Each is one demote with nothing to write, and one message to a master that has no answer. That should be about 0.1 ms for a task.

## What did not help

- **Reading 64 KiB around a fault, and not 128.** In the whole job on 8 nodes it read 13% fewer bytes, and sent 1.7 more READs. The time was 12.7 and 13.3 ms, against 17.3 (a disturbed run) and 13.3. An earlier trial had found the same.
- **Reading textures past the page cache** saved 3% in that trial, give or take 3.
- **Pushing a claim's pages into the kernel** would save the READs of a tile that goes page by page. It was not built: the notification overwrites a page that another thread has meanwhile faulted in and stored to.

## What the simulator had missed

It passed at once, and proved nothing: its files had three pages and its windows eight, so no span was ever whole. Its counters now lie up to 66 pages apart, and some windows have 32 pages (c6a4c384).
With the splitting left out, `files` then failed within 150 seeds. So it did without the clearing of zones, and without either way of forgetting short reads' pages that was tried.
