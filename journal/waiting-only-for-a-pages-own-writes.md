+++
topic = "speed"
about = "a tile's tail on a slow disk"
+++

# Waiting only for a page's own writes

**Conclusion.** In 6f2c127b, a fill, a read or a demote of a hot file's pages waits only until the last write to those pages has left the outbox. On a slow disk that took a tile's p99 from 1.4 s to 0.6. It saves no processor time, and the whole task was slower in four of six pairs. **So it was taken out** (1f8d7c38).

## The problem

On Ceph, with idle processors, the tile was most of a task's p99. Timing each of its calls put four fifths of that tail in `mmap` and the faults, and an eighth in `msync`.

By reading, programs on one node feed each other's waits. Every fill waited for the commit of all that its node had written to the file. Every `mmap` waits for the pages that are being filled,
then writes its neighbours' dirty pages back and drops them. So their next faults had another commit to wait for.

## What was tried

The main job ran on 12 nodes with 240 processes, at 100 tasks a second. Each disk read was delayed by 8 ms and each commit by 32. The four variants ran at once, in quick builds, on a busy machine. c66643eb has the switches.

| ms | Tile's mean | Tile's p99 | `mmap`'s p99 | Faults' p99 | `msync`'s p99 | Task's p99 |
|---|---|---|---|---|---|---|
| Before | 148 | 1,447 | 649 | 691 | 207 | 5,671 |
| No [pauses for a neighbour](spans-of-pages.md#when-neighbours-collide) | 152 | 1,372 | 644 | 684 | 260 | 3,431 |
| **Only the page's own writes** | 95 | 540 | 94 | 162 | 310 | 4,347 |
| Both | 107 | 612 | 133 | 164 | 323 | 4,097 |

Two more pairs, in release builds, gave tiles a p99 of 1,448 and 1,592 before, and 615 and 535 after. **But the whole task was worse in both:** 4,477 and 5,346 before, and 7,400 and 6,383 after, with 1 and 3 tasks missed against 106 and 4.
Its other steps overload that disk at this rate, and take nine tenths of its time.
At 60 tasks a second, tiles went from 777 and 1,232 to 567 and 395, and tasks from 2,553 and 2,790 to 3,234 and 2,407. None was missed.

On the usual disk, with 48 nodes at 1,000 tasks a second, one run of each gave tiles a p99 of 99 and 86 ms, and tasks 397 and 421. With no pauses as well, a run gave 236 and 907, but all of its calls were slower.

**My wrong guesses** were the pauses, and a new frame's truncates. The first made no difference here, and the second had no part in the tail.

A write past the end counts as one to the old last page too, since it relies on that page's lock.

## What was only reasoned

- **Filling a page from the outbox.** A window is seldom all there, and the host would still commit before it said where the rest lies.
- **Several batches on their way at once.** An `msync` behind a neighbour's waits for two commits. This is the next thing to try on a slow disk.
- **Ranges at the host, and retaining with no job,** were again not built. [A tile's events](what-a-tile-costs.md) are as they were.
