+++
topic = "speed"
about = "a tile's tail on a slow disk"
+++

# Waiting only for a page's own writes

**Conclusion.** A fill, a read or a demote of a hot file's pages waits only until the last write to those pages has left the outbox. On a slow disk that took a tile's p99 from 1.4 s to 0.6. It saves no processor time.

## The problem

On Ceph, with idle processors, the tile was most of a task's p99. Timing each of its calls put four fifths of that tail in `mmap` and the faults, and an eighth in `msync`.

By reading, programs on one node feed each other's waits. Every fill waited for the commit of all that its node had written to the file. Every `mmap` waits for the pages that are being filled,
then writes its neighbours' dirty pages back and drops them. So their next faults had another commit to wait for.

## What was tried

The main job ran on 12 nodes with 240 processes, at 100 tasks a second. Each disk read was delayed by 8 ms and each commit by 32. The four variants ran at once, in quick builds, on a busy machine. The commit before the change has the switches.

| ms | Tile's mean | Tile's p99 | `mmap`'s p99 | Faults' p99 | `msync`'s p99 | Task's p99 |
|---|---|---|---|---|---|---|
| Before | 148 | 1,447 | 649 | 691 | 207 | 5,671 |
| No [pauses for a neighbour](spans-of-pages.md#when-neighbours-collide) | 152 | 1,372 | 644 | 684 | 260 | 3,431 |
| **Only the page's own writes** | 95 | 540 | 94 | 162 | 310 | 4,347 |
| Both | 107 | 612 | 133 | 164 | 323 | 4,097 |

`msync` got slower, and the whole task shows no gain beyond the noise, since its other steps took far longer on that disk.

**My wrong guesses** were the pauses, and a new frame's truncates. The first made no difference here, and the second had no part in the tail.

A write past the end counts as one to the old last page too, since it relies on that page's lock.

## What was only reasoned

- **Filling a page from the outbox.** A window is seldom all there, and the host would still commit before it said where the rest lies.
- **Several batches on their way at once.** An `msync` behind a neighbour's waits for two commits. This is the next thing to try on a slow disk.
- **Ranges at the host, and retaining with no job,** were again not built. [A tile's events](what-a-tile-costs.md) are as they were.
