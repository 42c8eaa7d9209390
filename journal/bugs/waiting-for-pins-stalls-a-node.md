+++
status = "fixed"
+++

# Waiting for pinned pages let a user stall a node, and got healthy nodes fenced

## How it showed

It came with an attempt to [merge a store to a pinned page before its lock leaves](late-store-is-merged-late.md#what-was-tried). Each figure is from one run on four cores.

| Load | Before | With the waits |
|---|---|---|
| An ordinary user with 3,400 threads stores and writes to 400 mapped files. Another user appends to a log that the node reads | 0.04 s at most | 24 s, and `EIO` |
| A program with 32 busy threads keeps storing to a mapping, and pins nothing. Two other nodes write 1 MiB of it | 5.4 s at most | 9.8 s, and a writer was fenced |
| Long direct reads into 4 MiB of a mapping, beside 24 busy threads. Other nodes write 1 MiB of it | 0.04 s at most | 2 to 5 s, and a writer was fenced |
| A program with 32 busy threads stores a byte, and another node reads it | 144 times a second | 10 times a second |
| Two nodes each have a long read into one page, and do nothing else | Idle | They pass its lock to and fro, with a quarter of a core |

## The cause

Each recall of a page that had been written back searched up to 512 threads, and waited for them. That broke the rule that a recall waits neither for a free worker nor for the watch of a thread.

- The searches shared a pool with the watching of readers, which a file's growth waits for. A search that timed out stayed in the queue, which grew without limit.
- A thread that is ready to run shows nothing, so each recall gave busy threads up to 0.1 s. A write of many pages paid that for each, [while it held the first](gathering-pages-fences-writer.md).
- A node asked for a pinned page's lock again as soon as it had given it up.

## The fix

The waits, the merging in recalls and the asking again were deleted. A pool and a limit of their own would have left the waits, and without the asking again, reads of several pages were stale more often than before.

## The test

`mapped-files-stall-appends` failed with the waits.

## The cost

A short direct read into a mapping can again be [seen late](late-store-is-merged-late.md), or [fail a sync](overwritten-late-store-gives-eio.md). Both bugs had stayed open for other reads.
