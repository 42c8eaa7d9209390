+++
topic = "kernel"
+++

# Writing through the cache

**Where a handle that bypasses the page cache cannot be mapped, one that is opened with `O_RDWR` uses the cache. Each write through it takes the whole file's lock before the kernel copies a byte.**

## The problem

Linux 6.1 and RHEL 9.5 lack `FUSE_DIRECT_IO_ALLOW_MMAP`, and an open does not say whether a mapping will follow. Plain cached handles gave `EIO` in a trial, and 78 of 79 direct reads beside them were stale.

A cached write is copied before we hear of it. A page that it fills becomes valid with no request. If it covers part of a page that was not cached, that page stays invalid and locked until our answer, and the request ends there.
But first the kernel removes the file's capabilities, which is [a truncate's notice](notice-of-a-truncate.md), and changes no attribute. That change is our chance.

## The options

The figures are from the simulator's `old-sizes`.

| Option | Result |
|---|---|
| No lock. Recall the write's pages when its request comes, and always go round the last | 47 seeds of 600 fail. |
| The same, with fills held back until the answer (c75c6698) | A held fill has its page locked, and the writer may need that. 5 seeds of 600 gave `EAGAIN` or `EIO`. |
| Ask `mincore` whether the last page is valid, as the trial did | By reading, unmapping waits for writeback with the daemon's memory locked. |
| Read that page on a thread of ours, and see whether it blocks (b9f54ef7) | About one seed in 1,000 [undid another node's change](bugs/old-kernels-write-is-not-atomic.md), and as many [met a truncate](bugs/old-kernels-write-meets-truncate.md). c27a177c took it out. |
| Take only the pages' locks first | Not built. The range is not known for `splice` or a ring, and the size would still move. |
| Make the write ourselves at the notice, from the caller's memory | Not built. The kernel's copy still follows, and would undo what came between. |
| Take the file's lock first | Chosen. |

The lock is the hold that a punch already uses, so this node's fills borrow it, and nothing under it waits for another node. The copy is then no worse than a store to a mapping.
Other nodes see a write of many pieces whole, and the size is put right before the kernel stops accepting sizes.

Fills are held back again, but one is let through once `wchan` shows the writer waiting for a page. That proves that the last page has not been copied yet, so it needs no recall, and the read of our own has gone.

**The cost** is that each such write takes four requests in place of one, empties the file's cache on its node, and ends a hot file's deferral for the moment. The main job makes none.

## What more writes found

`old-sizes` passed 3,000 seeds at once, but its writes are few and have eight bytes. `old-writes` has many, of up to three pages, and found these.

| Seeds | Symptom | Cause and cure |
|---|---|---|
| 1 of 300 | A false `EIO` at a close | A page that the copy makes has no fill, so it was taken for the retained frame before it. The write now says that those have gone. |
| 3 of 2,000 | A program read the new bytes, and `stat` then gave the old size | A `stat` now waits for the piece. |
| 1 of 2,000 | A healthy node was fenced | The change of no attribute waited for a cut, that for a fill, and that for the write. Fills are now held back only from that change's reply. |
| 5 of 1,200 | A false `EIO` at a sync | Saying that frames had gone also dropped [the catch](waiting-for-copies.md#pins) of a fill that was unanswered. |
| 1 of 1,000 | The first again | The page was filled, dropped and made anew within one write. Whole pages now always count as new. |

In the end one of 1,200 seeds of `old-writes` failed, one of 1,500 of `old-sizes`, and one of 96 of `old-mounts`. Each was an `EIO` at a close. The first two were [a missed catch](bugs/old-kernels-miss-a-page.md), and the third was not traced.

## Appends

The kernel chooses an append's offset before the notice, and would copy it over another node's bytes. So `O_APPEND` at the open gives a handle that bypasses the cache.
An append by `RWF_APPEND`, or after `F_SETFL`, is exact if the kernel can have had only the true size. Otherwise it gets `EAGAIN` before its copy. When the trial allowed them all, 4 of 85 records were torn.

## The trial's five stale reads

Its `mixed` check saw five, which ended when it stopped going round a page that another thread was reading. **We have not reproduced them.** A stale read needs a recall to go round a page that is valid, or becomes so, and by reading, `mincore` allows that in two ways.
It calls a page invalid while another thread's read of it is unanswered, and also after the answer, until a reader that asked for one page has run. Now a recall goes round a page only if we have not handed it out, and none is handed out while a piece lands.

[Some cases](bugs/old-kernels-write-shows-early.md) on the writer's own node end in an error.
