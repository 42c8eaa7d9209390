+++
status = "fixed"
+++

# A starved reader made other nodes' appends fail

## How it showed

On a node whose daemon had no `CAP_SYS_NICE`, a user who could only read a log starved a reader of it. An append on a second node and a `stat` on a third each gave `EIO` after 25 s.

## The cause

A file's growth [waits for its cached readers without limit](starved-reader-sees-zeros.md), and such a daemon cannot make a starved one run.

## The fix

A daemon that may not lend a processor opens every file past the page cache, as all daemons do with a contended file. It then has no reader to wait for, and none that could see zeros. It warns of this as it starts.

The pause between loans also grew with the wait, which made that wait exponential in the number of loans needed. It is constant again.

Since 0.2.0 such a daemon [does not mount](../refusing-an-unfit-machine.md) on any kernel where that was possible, and the way past the cache is deleted.

## The test

`starved-reader-fails-appends` has the same load and verdict, now on a daemon that may lend. `unfit-machine-is-mounted` shows that one which may not is refused.

## The cost

By reading: without `CAP_SYS_NICE` each `read` is a request, and each `mmap` drops the file's cached pages. Nothing changes for a daemon that has the capability, as one that runs as root does.

## What is left

[A starved reader still slows appends](starved-reader-holds-up-appends.md), and can fail them where no loan reaches it.

## Attempts to break it

By reading only, and no loss or hang was found. The capability is tested once, as the daemon starts. A kernel that cannot map files opened past the cache keeps its cached readers, so the bug remains there.
