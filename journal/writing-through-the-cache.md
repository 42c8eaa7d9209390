+++
topic = "kernel"
+++

# Writing through the cache

**This was built, and then [taken out](#why-it-was-taken-out).**

**Where a handle that bypasses the page cache cannot be mapped, one that is opened with `O_RDWR` uses the cache.** A read of our own shows whether a write has its last page locked, and appends through such a handle are refused.

## The problem

Linux 6.1 and RHEL 9.5 lack `FUSE_DIRECT_IO_ALLOW_MMAP`, and an open does not say whether a mapping will follow. Plain cached handles gave `EIO` in a trial, and 78 of 79 direct reads beside them were stale.

A cached write is copied before we hear of it. If it covers part of a page that was not cached, that page stays locked until the answer, and a recall must go round it. If the page was cached, a recall must drop it.
The request does not say which, and our record may list a page that the kernel has dropped.

## The options

The figures are from the simulator's `old-sizes`, and from 3 s of `share mixture` on 6.1.

| Option | Result |
|---|---|
| Always go round the page | 47 seeds of 600 fail. |
| Hold fills back from the write's notice until its answer, so that no page is cached (c75c6698) | A fill that is held has its page locked, and the writer may need that page. It stood for 200 ms, and 5 seeds of 600 gave `EAGAIN` or `EIO`. 77 changes. |
| Ask `mincore`, as the trial did | By reading, unmapping waits for writeback with the daemon's memory locked. |
| Read the page on a thread of ours, and see whether that blocks (555ec60f) | Chosen. None of 1,000 seeds failed, and later [4 of 2,348](bugs/old-kernels-write-meets-truncate.md). 338 changes. |

Each write gives [a truncate's notice](notice-of-a-truncate.md), which empties the file's cache. So the look is needed only if a fill has come since.
The simulator found two deadlocks in its first form. A read past the kernel's size never blocks, so a notification takes its place there. And the write waited for an install of attributes, which waited for the write's page.

## The trial's five stale reads

Its `mixed` check saw five, which ended when it stopped going round a page that another thread was reading. **We have not reproduced them.** A stale read needs a recall to go round a page that is valid, or becomes so, and by reading, `mincore` allows that in two ways.
It calls a page invalid while another thread's read of it is unanswered, which is the race that the trial closed. It does so too after the answer, until a reader that asked for one page has run. Both are closed here:
a read that is unanswered or that comes later ends the going round, and the file's readers must have run before the look. Taking out only the check for an unanswered read failed none of 600 seeds.

## Appends

The kernel ends a request at a page that it keeps locked, so an append that crosses a page's end comes in two. When the trial allowed that, 4 of 85 records were torn.
So `O_APPEND` at the open gives a handle that bypasses the cache and cannot be mapped shared. Once `F_SETFL` has set it on a cached handle, writes get `EOPNOTSUPP`, and so does an `RWF_APPEND` that reaches a page's end.

Other writes are cut there too, and show on their own node before they are done. That is [an open bug](bugs/old-kernels-write-is-not-atomic.md).

## Why it was taken out

It ran the main job rightly on Linux 6.1, and b9f54ef7 has all of it. But it made every `O_RDWR` write there weaker than in the last release, for programs that map nothing too:
such a write could undo another node's change, and give `EIO` beside a truncate. A clear `ENODEV` is better than that.
To bring it back, first take the pages' locks before the kernel's copy, and see `old-sizes` pass some thousands of seeds on 6.1.
