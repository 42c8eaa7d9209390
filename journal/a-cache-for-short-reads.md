+++
topic = "speed"
+++

# A cache for the short reads of handles that can write

## The problem

A handle that can write bypasses the kernel's cache, for its reads too. SQLite opens its database that way, so each read of 4 KiB went to the disk. A query over 13 MB took 18 times as long as on bindfs.

## The options

**Letting such handles use the kernel's cache** would match bindfs, and was rejected by reading. The kernel has one flag for both directions, chosen at `open`.
A write through the cache is split at a page that is not cached, so it is not atomic between nodes. It shows its bytes before we have placed them, which is wrong for an append with `RWF_APPEND`. And it makes pages valid under no lock.

**A cache in the node** (c3dc3ff8) keeps whole pages under the inode's lock. A change forgets its pages, and a demote all of the file's. A miss fetches the 64 KiB around it, if the file fits in the cache or is being read in order.
Reads with `O_DIRECT`, long reads and hot files pass it by. It has a sixteenth of the memory budget, since the rest is shared out already.

Keeping the pages in the mount, beside those of streams, would save a lock holder for each read. But a fill there can run in the middle of a punch, and would take page locks on a hot file.

## The result

The query on a node that had never read the file, in seconds, on four cores of a busy machine:

| Local disk | bindfs | 6222ede | c3dc3ff8 |
|---|---|---|---|
| 0.13, 0.09, 0.11 | 0.20, 0.25, 0.23 | 3.1, 6.3, 6.4 | 0.98, 0.60, and 2.4 while profiled |

**The aim of 1.5 times bindfs was missed**: it takes about three times as long. Each read is still a request, with two wakes, and nearly all of the daemon's time is now in the kernel.

## No cache in the node can reach the aim

bindfs itself, with `-o direct_io`, sends a request for each read and does nothing else. Five runs each, in seconds:

| | bindfs | Uncached bindfs | 8537db94 |
|---|---|---|---|
| On one core, where a wake is cheapest | 0.07 to 0.08 | 0.36 to 0.38 | 0.53 to 0.65 |
| On four, of a very busy machine | 0.17 to 0.25 | 1.9 to 2.2 | 1.9 to 2.8 |

So only the kernel's cache would do. [Writing through it](writing-through-the-cache.md) empties the file's cache at each write, which would slow every commit to speed up queries.
