+++
status = "fixed"
+++

# A store to a pinned page was lost

## How it showed

A direct read from another disk into a shared mapping returned, `msync` returned 0, and the file had its old bytes. One `stat` on any node during the read was enough.
A write through `/proc/PID/mem` was lost in the same way if its thread lost the processor at the wrong moment, which made `no_size_that_comes_late_costs_a_byte` fail on busy machines.

## The cause

Such a call pins the page, and stores to it later. The kernel drops a page whoever has pinned it: at our recalls, and by itself at an `mmap`, a write or a new time.
The store then lands in memory that belongs to no file, and nobody is told.

## The fix

Pinning makes the page dirty, so it is written back before it can be dropped.

1. Before it answers a write-back, the daemon splices the page into a pipe (`machine::shelves`), and keeps the bytes that were written (`cache::retained`).
2. The page's next fill compares the two, and writes the bytes that differ (`session::late_stores`). A sync, a close, a read, a write, a truncate and a punch cause such a fill first if
   there is a difference, and so does a task once a second.
3. A store is merged only where [nothing has changed since](../when-a-late-store-may-be-merged.md). Otherwise none of it is merged, and the next sync gives `EIO`. So does a store from before a fencing.
4. A page is let go when its file can no longer be mapped, or when two searches of the machine have found no call that may have it pinned (`session::intents::pins`).
   Searches run only while pages are over five seconds old, or many, or one has been dropped six times.
5. The pages are limited to a sixteenth of the memory budget, between 4 and 64 MiB. Past that, write-backs wait for a search, except [a recall's](suspect-flood-fences-node.md). If suspects keep the room full for a second,
   the file that has most of them is given up, and its next sync gives `EIO`.

**Why a search, and not the page's own count.** No interface shows it. `/proc/kpagecount` counts mappings, and `/proc/kpageflags` needs the frame's number. That takes a mapping of our own, and so
the page's lock, which the kernel holds until we answer. Eviction and stealing from a pipe do test the count, but only for a page that is cached and unmapped.
The machine's total of pins is exact, and spares the search for asynchronous reads when it is zero.

## The test

`pinned-page-loses-store` has five ways of dropping the page. `long-pin-loses-store` holds a pin for nine seconds, beside floods of stores, and through AIO. It also has another node write
beside the store and over it, and pins more than there is room for. All of these cases failed before the fix.
The simulator's programs pin nothing, but its pages are retained, so a store that was wrongly taken for a late one would show there.

## The cost

Measured once, on four cores of a crowded machine, and with a debug build against the old release build:

| | Before | Now |
|---|---|---|
| Open, map, store 16 pages, `msync`, close | 2.0 ms | 3.7 ms |
| 1 GiB through a mapping | 3.1 s | 6.4 s |
| `msync` of 8,192 scattered pages | 0.12 s | 1.3 s |
| `msync` of one page, in a file with many retained | 0.5 ms | 2.1 ms |

By reading: the daemon keeps up to the limit in copies, as much again in the kernel's pages, and a descriptor for every 16 pages. A search reads one or two files for each of the machine's threads.
One direct read into more of a mapping than the limit can now fail the next sync though nothing was lost. [So can](suspect-flood-fails-sync.md) that many stores by a program that has AIO and a direct file.
No format or protocol changed.

## What is left

- **A late store can be seen late:** by other nodes for up to a second, unless it is synced, and by loads on this node if another thread has faulted the page in again.
- **[A search does not see every pin, and some pages are not retained](unseen-pin-loses-store.md).** It misses an `ioctl`, a `process_vm_writev` that sleeps, asynchronous reads from NFS, and those whose entry or descriptor has gone.
  It ignores a starved thread while room is short.
- **[Before Linux 6.16 the daemon opens the file](daemon-opens-mapped-file.md).** On newer kernels it [no longer does](../splicing-write-backs.md).

## Attempts to break it

The fix had brought four bugs for programs that pin nothing, which are mended: [closes](closes-of-mapped-file-fence-node.md) and [a flood](suspect-flood-fences-node.md) that got the node fenced, and false errors
from [a `syncfs`](syncfs-after-lazy-umount-fails.md) and [under a lease](store-under-lease-fails-sync.md). Two of its silent losses were narrowed, for [an unseen pin](counted-pin-loses-store.md) and [a paused daemon](pin-outlasts-paused-daemon.md).

Comparing pages took most of the daemon's time under fsx, which drops the same 64 pages again and again. So a page that has been dropped six times now starts searches, and a comparison copies only its own page out of the pipe. Its first 2,500 operations went from 14 s to 7 s, against 2 s before the fix, each measured once on crowded cores.

Stores, syncs, truncates, `O_TRUNC`, punches, zeroings and writes were raced on four pages, on one node and on two. No call failed, and no ordinary store was taken for a late one.
Forty programs on one node wrote mapped files of 4 MiB, some of them unlinked, beside `syncfs` and a reader on another node. They met no error, at about half of the old speed.
A daemon that has run out of descriptors was not tried. By reading, it fails the file's next sync.

`long-pin-loses-store` itself hung under Python 3.11.2, which keeps the interpreter's lock through a `vfork`. The child's flush then waited for the script's own FUSE thread. That server now asks for no flushes.
