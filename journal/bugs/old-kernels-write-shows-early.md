+++
status = "fixed"
about = "now a clear error"
+++

# A cached write shows early

Before Linux 6.6 the kernel [copies a write into its cache](../writing-through-the-cache.md) before it sends the request, and we cannot keep that node's programs from a valid page. Three things followed.

| | Ending |
|---|---|
| A store to the written bytes was overwritten in silence, even if its program had seen the write | The store stays, and the write gives `EIO` |
| Programs on that node can see bytes whose write then fails, as on a full volume. If one has stored to that page meanwhile, the bytes may stay | Unchanged. The write gives its error, and the manual says that its range may then have old or new bytes |
| A writer that gets no processor for 2.5 s loses the file's lock | Unchanged. If one of its pages has been filled, the write gives `EIO` |

## The lost store

A page that is filled during a long write may lack the copy, so it is recalled before the piece lands. The piece then went over whatever the recall had written back.

This was known only by reading. A first test stored once, between the copy and the request, and lost nothing: the request's bytes are taken from the page as the daemon reads it, so they had the store.
The window is from that read to the recall. A program with a real-time priority that adds to a word every 20 µs lost 5 additions of 69 there, on 0.6.0.

| Option | Result |
|---|---|
| Leave a page out of the piece if it was written back | Wrong if the page was dropped after the copy and filled again. Nothing shows that, and the write would be lost |
| Merge by bytes, and keep those that differ from both the old and the written | Not built. It tears words, and keeps an addition that was made to the old value |
| Fail the write if such a page was written back at all | Not built. It would fail for stores to other bytes of the first page |
| Read the file after the recall, and fail the write if it lacks the piece's bytes | Built first. The write then waited for 25 s and failed. Why was not traced |
| **Keep each page that is written back during the write, and fail it if that lacks the piece's bytes** | Chosen. A write that meets no store pays nothing |

The next sync can then give `EIO` too, though the store is in the file. By reading, the kernel marks a failed piece's pages as invalid, so the node can no longer read their frames to rule out a pinned store.

## The test

`store-in-write`, in [`guest/writes`](../../tests/guest/writes.sh), holds a write before each of its two pages, by taking them from files of stopped nodes. Every addition must stay, and the write must succeed if the additions are to other bytes.

The simulator's races meet this `EIO` too, as in seed 14 of `old-writes`, and their judge did not know it. It now accepts it only on such a kernel, for a write of several pages that overlaps its own node's store to its bytes.
Such a write's range may have old or new bytes, so that scene is judged only up to the last moment before it at which no call was under way.
