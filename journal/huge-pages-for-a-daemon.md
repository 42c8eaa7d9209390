+++
topic = "speed"
about = "code and small blocks in huge pages save 7 to 9% of the nodes' time, more than any request's own code costs"
+++

# Huge pages for a daemon

**The daemons run from huge pages, and a node or a master takes its small blocks from a few more. That saves 7 to 9% of the nodes' processor time, and 4 to 6% of a task's.**

## The problem

A node's own code is 44% of its time, and its profile is flat: no line has 1%. The samples fall on loads and on the first instructions of functions, so the cost is in misses. [A guided build](a-guided-build.md) could not resolve a gain from huge pages.
[A later trial](a-cheaper-wake.md) saw 5% for the heap, and dropped it because every thread of every process then took some. The code needed a special file system.

## What was built

- **The code.** A daemon asks for `MADV_COLLAPSE` on its own program, which ext4 on this kernel grants. All processes share those pages. The first spends 0.12 s on it, and each later one next to nothing.
  It works only where address and file offset agree modulo 2 MiB, and only for whole pages, while a guided build's busiest code comes last. One section with that alignment, after all the code, sees to both.
- **The heap.** The loop's thread takes blocks of up to 18 KiB from an arena of a sixteenth of its budget, at most 32 MiB. Each class of size has a list of freed blocks, to which any thread may add. When the arena is used up, the system's allocator serves as before.

## Figures

`render` on clusters of four nodes, side by side on four cores of a crowded machine, at the peak's rate for each node, for 20 s. Each row is one run, with a program file for each cluster. Figures are the nodes' ms a task, and in brackets those of all processes. Every answer was right.

| | Neither | Code | Heap | Both |
|---|---|---|---|---|
| Imitations: a tmpfs, and glibc's tunables | 5.49 (10.91) | 5.23 (10.53) | 5.27 (10.63) | |
| As built, with blocks of up to 256 KiB (fb5478b7) | 5.49 (10.59) | 5.43 (10.53) | | 5.01 (9.98) |
| The same | 5.60 (10.38) | | | 5.19 (9.94) |
| In that same run, up to 18 KiB | | | | 5.21 (9.93) |

The code's part by itself is 1 to 5%, so two runs do not settle it. Large blocks add nothing, and took 3 MiB more, so they were left out. A busy node now has 21 MiB in place of 19.

## Not built

| Option | Against it |
|---|---|
| glibc's `top_pad` and advice on its heap | Setting it ends the moving threshold for `mmap`, so each 1 MiB buffer would be mapped afresh |
| Collapsing the heap once a node is busy | That falls in a job's first seconds, which are its worst |
| A private copy of the busy code | It needs nothing of the file system, but 96 nodes on one machine would no longer share it in the caches |
| The loop's stack | The main thread's cannot be given advice ahead of its growth |
