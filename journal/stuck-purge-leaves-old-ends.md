# `sendfile` stops at an old end while a frozen daemon's purge is stuck

**This bug is open.**

## How it shows

In [a check of the promises](promise-checks.md), with the seed 10759713, a node's daemon was paused for 4.8 s and fenced. Throughout, `sendfile` at the end of a log on that node gave zero bytes at once,
and it still did after another node's append had returned. It should have waited or failed. The script shows the same at 5eb8357.

## The cause

The supervisor [hides the ends](stopped-node-gives-old-end.md) of open files only when its purge of the whole cache is done. The purge goes around the pages whose reads the daemon has listed.
But a daemon can freeze between taking a read from the kernel and listing it. That page stays locked, so the purge never ends, and no file's end is hidden.
The fencing does not wait for a purge that has stood still for 1.5 s, since a locked page shows nothing. That overlooks the ends.

That the recorded run froze at this point is inferred: three programs on the node were reading through mappings as the pause began.

## What was tried

Nothing yet. Two fixes are left to try. The supervisor can see that read's header, as it [sees a writeback's](frozen-daemon-keeps-page.md), and could go around its pages.
And a stuck purge could hide the ends of the files that it has finished with, which would also cover pages that are locked for other reasons.

## The test

[`stuck-purge-leaves-old-ends`](../tests/bugs/lost/stuck-purge-leaves-old-ends.py) is expected to fail. It steps the daemon until it has taken a read of one file, and follows another.
