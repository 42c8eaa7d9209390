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
3. A byte is merged only if the file still has the one that was written back. Otherwise none of that store is merged, and the next sync gives `EIO`. So does a store from before a fencing.
4. A page is let go when its file can no longer be mapped, or when two searches of the machine have found no call that may have it pinned (`session::intents::pins`).
   Searches run only while pages are over five seconds old, or many.
5. The pages are limited to a sixteenth of the memory budget, between 4 and 64 MiB. Past that, write-backs wait for a search. If suspects keep the room full for a second,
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
One direct read into more of a mapping than the limit can now fail the next sync though nothing was lost. So can that many stores by a program that has AIO and a direct file, and any store to a file
whose program has a write lease on it. Once the mount point has gone, a `syncfs` waits a second for each batch of dirty pages. No format or protocol changed.

## What is left

All by reading.

- **A late store can be seen late:** by other nodes for up to a second, unless it is synced, and by loads on this node if another thread has faulted the page in again.
- **A write of the very bytes that were there before leaves no trace,** so a late store that is merged after it wins, though it may have landed up to a second earlier.
- **A search does not see every pin.** It misses an `ioctl`, a `process_vm_writev` that sleeps, asynchronous reads from NFS, which the kernel does not count, and those whose entry or descriptor has gone.
  It ignores a starved thread while room is short. Such a store is lost in silence if its pin outlasts five seconds, or half the limit in other stores.
- **Some pages are not retained:** those that the supervisor acknowledges while the lease has lapsed, those of a file that has been unmapped and closed, and any part past the file's end.
  Nor are those that a `syncfs` writes once the mount point has gone, for which one search decides whether to report a loss. Before Linux 6.16 a page can also leave during its write-back, before the daemon has it.
