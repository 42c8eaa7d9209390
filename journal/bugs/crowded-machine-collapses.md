+++
status = "fixed"
+++

# Many nodes on one machine spent it on searching its threads

## How it showed

`audit run calm --seed 2871660749 --nodes 32` on eight cores has no fault. At b8222f7, 557 calls failed, and one had not returned after 134 s, when the run was stopped.
At 5eb8357 the same run passed, with a longest wait of 2 s. So the fixes between them had caused it. No test had put the audit's load on so many nodes since.

## The cause

A daemon searches all of the machine's threads for three reasons: for [calls that are queued in the kernel](long-queue-outlasts-deadline.md), for
[starved threads](starved-threads-slow-a-node.md), and for [pinned pages](unseen-pin-loses-store.md). Each search comes more often when calls are slow.
That costs little on a machine with one node. With many, each daemon reads about the threads of all the others, so the cost grows with the square of their number.
The threads that search had 79% of the processors' time, which made calls slower, and that asked for more searches.

## The fix

These rests have since given way to [searches of a mount's own callers](../searching-only-our-own-callers.md).

Where a machine has more nodes than processors, a daemon rests between searches of one kind (`machine::crowding`). The rest grows with the nodes and the threads.
It is at most 2 s for starved threads while a recall waits, 10 s for them otherwise, 5 s for queued calls, and 40 s for pins. A search for pins that something waits for is never put off.
A node that has a processor to itself never rests.

## The test

[`crowded-machine-collapses`](../../tests/bugs/stuck/crowded-machine-collapses.py) counts the daemons' reads while they keep pages. Each made 11.6 for each thread of the machine in 8 s, and now makes 0.2.
It covers the search for pins, and the other two have only the audit's run above. With the fix, no call of that run failed, and its longest wait was 6.4 s, in a debug build on a machine that was also compiling.

With 96 nodes on 32 cores the audit's load now runs, but [errors outlast a fault](crowded-farm-stays-jammed.md) there.

## The cost

By reading, and only on such a crowded machine: a starved thread can be found up to 2 or 10 s later, a call in a jam can be taken for up to 5 s older than it is, and pages that were written back are kept for longer.

## Attempts to break it

Two bugs were found: [every search waited for the table of mounts](searches-wait-for-mount-table.md), and [one thread spent its rests in a busy loop](resting-reliever-spins.md).
By reading, a rest loses no store, since only a search lets go of a page. A user's mounts are not counted, so a user can lengthen a rest only by starting threads on a machine that is already crowded, and only up to the limits above.
There, a thread that is starved at an ordinary priority gets loans for 200 ms after each search, and so for as little as a tenth of the time. Whether that can get its node fenced was not tried.
