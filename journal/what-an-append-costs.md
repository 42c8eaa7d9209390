+++
topic = "speed"
about = "the calls, notices and commits of the main job's two appends, and why a node cannot batch its appends"
+++

# What an append costs

**Conclusion.** A few small rules took calls, commits and waits out of appends. The aim of 87,000 appends a second on 96 nodes was not reached, and by reasoning cannot be while appends keep their order.

The figures are of quick builds on four cores of a crowded machine, so only the counts are steady. The load is the main job's two appends alone, on 48 nodes, with 128 tasks in a frame. Each node then meets a frame's log as often as on 96.

## A node cannot send many appends in one call

The kernel holds a file's lock across each append, even with parallel direct writes. So a daemon never sees a second append to a file before it has answered the first.
To gather several it must answer before the host has placed them. Then an append that has returned on one node could land after one that begins later on another, and a `stat` elsewhere could miss it. A recall by readers would cure only the second.

So at most 96 appends are under way, and 87,000 a second needs each back within 1.1 ms. That is two commits of 0.56 ms, with no time left for the calls.
[The other nodes' processor time](what-limits-a-busy-host.md) allows 64,000 at most.

Calls can be batched on their way, by sending them through the masters. At the 7,000 a second that four cores allow, little gathers: the host took 128 µs for each append in place of 78, and the masters 94 in place of 4. It was not tried at full size, and not kept (03aa5a31).

## Where two appends went

For each task, at 500 a second, with the first rule below already in place:

| | Shared log | Frame's log |
|---|---|---|
| Calls to open it | 0.64 | 0.96, and 0.45 for its losses, which [have since gone](syncing-a-tile.md) |
| Notices of a close | 0.45 | 0.96 |
| Tellings of a size | 0.60 | 0.13 |
| Commits for a telling | 0.29 | 0.08 |
| Commits for a first listing as a keeper | 0 | 0.44 |

**My wrong guess** was that a frame's log lives for a tenth of a second. Each program keeps its own pace, so a frame's tasks are spread over many seconds, and its log is quiet.

## What each rule gave

| Rule | Measure | Before | After |
|---|---|---|---|
| A keeper stays listed while others append, for up to 30 s. It used to go after 2 s without an append of its own | Commits for a task | 1.22 | 1.06 |
| A node stays a watcher of a busy log, even if its own append has not raced | Calls for a task, at 750 a second | 3.66 | 3.21 |
| | Packets; commits | 13.1; 0.72 | 11.8; 0.64 |
| | Calls, at 1,000 a second on full cores | 3.21 | 3.20 |
| A group of over four appends is written at once, unless a commit has taken 100 ms | Appends a second, flat out, on a disk 10 ms away, with 24 nodes | 663, 925 | 888 |
| | With 48 | 1,231, 1,125 | 1,682 |

The shared log then costs one call for each append and no notice, which is the least. Where the cores are full, appends race anyway, so the second rule changes nothing.

A group used to wait for the commit under way, and then often missed the next, which something else had started. So an append took two commits or three, by chance.
[Writing every append at once](scheduling-and-groups-of-appends.md#appends) is no faster than this, and had two costs. A small group still waits if it can then be answered early, and nothing is written to a stalled disk.

## A log that has readers

At the peak, with commits of 8 ms, [most tasks queued for the kernel's lock on the shared log](where-the-time-goes.md). One task in ten reads that log's end, so it always has readers, and no append is answered early.
Readers and appends also waited for each other. A hosted read held the last page while it read the disk, and then waited for the commit of appends that it did not show.

These are of 48 nodes that each append 21 times a second, and read after one append in ten, on a disk 7 ms away. They are one run each, of 6 or 7 s, and the first two ran while the machine was busier.

| With each rule added | A task's median, ms | A read's p99, ms |
|---|---|---|
| None | 39.5 | 38 |
| Groups of over four are written at once | 34.1 | 42 |
| A group goes on growing while an earlier one is being written | 27.7 | 37 |
| A read takes the last blocks from memory, where appends have left them | 26.1 | 36 |
| A read ends at the durable size, unless an answered append lies beyond, and so waits for no commit | 21.3 | 20 |
| While there are readers, every group is written at once | 20.6 | 22 |

An append now waits for the commit under way, for its own, and for the readers to be told the size.
Telling the readers a tail in place of a commit would spare both commits. But each reader's open and `fstat` would then wait for one, so by reasoning the p99 would not gain. It was not built, but [telling them first](telling-readers-first.md) since has been.

## What is left

- A quiet log's open is one call and its close one notice. [Exact positions need both](appenders-and-the-last-of-a-race.md#what-is-left).
- Each node's first append to a log waits for a commit. Listing all of a host's recent appenders at once would end that. But a sync could then fail because of a node that had never touched the file, which the promises do not allow. It was not built.
- The first rule widens [a false alarm](bugs/two-deaths-hide-lost-append.md#the-cost).
