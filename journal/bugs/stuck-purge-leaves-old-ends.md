+++
status = "fixed"
+++

# `sendfile` stopped at an old end while a frozen daemon's purge was stuck

## How it showed

In [a check of the promises](../promise-checks.md), with the seed 10759713, a node's daemon was paused for 4.8 s and fenced. Throughout, `sendfile` at the end of a log on that node gave zero bytes at once,
and it still did after another node's append had returned. It should have waited or failed. The script showed the same at 5eb8357.

## The cause

The supervisor [hid the ends](stopped-node-gives-old-end.md) of open files only when its purge of the whole cache was done. The purge goes around the pages whose reads the daemon has listed.
But a daemon can freeze between taking a read from the kernel and listing it. That page stayed locked, so the purge never ended, and no file's end was hidden.
The fencing does not wait for a purge that has stood still for 1.5 s, since a locked page shows nothing. That overlooked the ends.

That the recorded run froze at this point is inferred: three programs on the node were reading through mappings as the pause began.

## The fix

- Once a purge has stood still for 250 ms, the supervisor hides the ends of the files that it has finished with.
- The supervisor sees the daemon's latest request, as it does for [a writeback](frozen-daemon-keeps-page.md). If that is a read into the cache, the purge goes around its pages.
  The daemon erases it as soon as it has listed any read, and lists each before it answers. So a read that the supervisor sees there has been given no data.

## The test

[`stuck-purge-leaves-old-ends`](../../tests/bugs/lost/stuck-purge-leaves-old-ends.py) freezes the daemon at a read of another file, and [`frozen-read-keeps-old-end`](../../tests/bugs/lost/frozen-read-keeps-old-end.py) at one of the log itself.
[`locked-page-leaves-old-ends`](../../tests/bugs/lost/locked-page-leaves-old-ends.py) holds up the purge of another file in a way that no request explains.

## The cost

By reading, the daemon parses 80 bytes once more for each read into the cache. That was not measured.

## What is left

[A file whose own page stays locked](locked-page-keeps-old-end.md) for another reason keeps its end.

## Attempts to break it

The first fix failed that read, and so [a pause gave a program an error](frozen-read-is-failed.md).
A daemon was woken six times after an early hiding, three of them with the purge still stuck. Each time an append landed at the true end, and the kernel had the true sizes half a second later.
Another was frozen at a read 13 times, for 3 s each, while four programs read pages that a second node kept changing. None got an error or old data.
