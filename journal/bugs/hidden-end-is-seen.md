+++
status = "open"
class = "wrong-data"
issue = "**`stat` or `SEEK_END` gives 2^62, or an old size for 50 ms** if its thread stands still as the node's lease ends, or a reply is overtaken. Call it again."
races = ["hidden-end-is-seen"]
+++

# `stat` or `SEEK_END` gives 2^62, or an old size for 50 ms

## How it shows

`stat` or `SEEK_END` gives 2^62, or an old size for 50 ms if its thread stands still as the node's lease ends, or a reply is overtaken. Call it again.

## The cause

A node without a lease hides its files' ends behind that size, and the supervisor cannot wait for threads that have had their reply and not yet read the size.

The background is in [Telling readers of growth](../telling-readers-of-growth.md).

## What was tried

Not hiding the ends would give old ones in their place. [Hiding them in time](stopped-node-gives-old-end.md) made this bug easier to meet: a thread had to stand still for a second, and now for 125 ms.

The board lists the files whose attributes a thread may not have taken in. A supervisor was built that put off hiding for as long as an open file was so listed.
In three runs of the test, no program got the false size, against 6 to 10 of 16 without the change. But only the daemon takes a file off that list. When it was paused just after a `stat`, the end was never hidden,
and in three of three runs `sendfile` gave the old end after another node had appended and synced. That is worse, so the change was taken out.
The list would have to name each thread, so that the supervisor could watch it itself, and a fencing would have to wait for that watch as it does for a purge.

For `SEEK_END`, the supervisor could first [take the kernel's lock on the file](hidden-end-kills-appender.md#what-was-tried). That has been tried only for appends. A `stat` takes no lock, so it would remain.

A second reader checked that `fuse_file_llseek` holds that lock from its request until it has read the size, and agrees.

So two fixes are left to try, each for a part of the bug: the list of threads, and the lock.

## The test

[`hidden-end-is-seen`](../../tests/bugs/wrong/hidden-end-is-seen.py) is expected to fail. It takes the processor from 16 programs for 0.9 s, and 9 or 10 of them get the false size.
