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

A written page [is retained](when-a-late-store-may-be-merged.md) before its writeback is answered. Here it may have gone by then, and the look for it waits for that very answer.

| For a page that has gone | Result |
|---|---|
| Fail the sync if a user of the file has an `O_DIRECT` file open | The first design. It [lost stores in silence](bugs/old-kernels-drop-pinned-page.md), and direct reads into a contended page failed 23 of 136 `msync` calls. |
| Always fail it | One program's `mmap` beside another's `msync` would fail that, and the main job is full of those. |
| Fail it if the kernel's count of pins has moved | By reading, every `write` to the mount moves it, and a write through `/proc/PID/mem` does not. |
| Refuse writable mappings | Exact, but the main job would not run. |
| **Catch each writable page's frame as it is filled, and always fail for a miss** | Chosen. |

No interface gives us a page before programs can have it. So a thread with a real-time priority waits for the fill, and is woken with them. A miss needs a program to store, write back and drop before that thread has run, and gives a false `EIO`. Six causes of misses were traced:

| Cause | Shown by | Cure |
|---|---|---|
| Our own recall came first | 7 of 150 seeds of `old-sizes` | It waits for the catch. The model's thread now has its priority too, without which 11 of 220 still failed |
| An `mmap` waited for the first page ahead of our thread, which the kernel then leaves asleep | 9 errors in 189 tasks on 6.12, and none in 161 afterwards | Wait for the last page |
| One page that had gone spoilt the whole catch | 1 of 600 seeds | Keep both ends |
| A thread that reads one page by itself unlocks it, and so has a head start | 10 of 672 seeds, with the last page looked for twice | Stop it with `ptrace`, which left 1 of 1,000. The model now runs our thread first, so it seldom shows [what is left](bugs/old-kernels-miss-a-page.md) |
| Frames that it had were held back while it waited for a page that had gone | 3 of 1,200 seeds of `old-writes` | Send each at once |
| `fallocate` made the last page longer than its frame | 2 of 600 seeds | Recall that page first |

Each writable fill costs a job and about five requests of our own. Only the last 128 MiB of such fills stay cached, so a larger mapping of an `O_RDWR` handle is read again and again. Newer kernels pay nothing.

The search for pins once took any read that waited for FUSE for a direct one, though it may only be in a fault on its buffer. That failed `msync` in 11 of 13 runs of one race. It now goes by the stack.
