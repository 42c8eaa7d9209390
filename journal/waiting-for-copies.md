+++
topic = "kernel"
+++

# Waiting for copies

**On a kernel that writes pages back from copies, a recall ends with a direct read into no buffer, which is repeated if it is slow.**

## The problem

Before Linux 6.16 a page is clean as soon as it has been copied. A notification then drops it at once, and its lock can move while the copy is still in the kernel, where an `fsync` or a `close` can hold it back.
In a trial on 6.12, 12 of 1,360 additions to shared words were lost. Without the wait, the simulator's `old-sizes` fails 3 seeds of 600, and `share additions` fails on 6.12.

## The options

| Option | Result |
|---|---|
| Read each page through the cache | Exact and takes no lock, but costs two requests a page, and a recall can span a sparse file. |
| One direct read of the range, into address 0 | Sends no request. But if there is a copy it takes the inode's lock, whose holder may be waiting for the recall. |
| That, and each page after 100 ms | The trial's. It was right, and needs both mechanisms. |
| That, and another such read after 4 ms, 8 ms and so on | Chosen. A copy is answered whoever has the lock, and the next read then finds none and takes no lock. |

A range of over 256 TiB would take too many reads, and gets an `fdatasync`, which always takes the lock.

The node waits if `/proc/vmstat` has `nr_writeback_temp`, the count of such copies. A probe of the behaviour would need a dirty mapping in every node's start, and by reading, a node that was killed just then
would hang for good. The count errs on the safe side.

## Pins

A written page [is retained](when-a-late-store-may-be-merged.md) before its writeback is answered. Here it may have gone by then, and the look for it waits for that very answer: the trial's first build had nodes fenced.
So the look is given up after 20 ms, and the next sync fails if a user of the file may have had the page pinned. In the trial, direct reads into a contended page failed 23 of 136 `msync` calls on 6.12, and 32 of 326 on 6.1.
That is [an open bug](bugs/old-kernels-drop-pinned-page.md).

The races then found `msync` failing with no direct read at all, in 11 of 13 runs of one pair on a slow machine. The search for pins took any read that waited for FUSE for a direct one, though it may
only be in a fault on its buffer. It now goes by the stack, and none of 12 runs gave the error.
