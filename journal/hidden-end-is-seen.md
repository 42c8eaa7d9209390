# `stat` or `SEEK_END` gives 2^62, or an old size for 50 ms

**This bug is open.**

## How it shows

`stat` or `SEEK_END` gives 2^62, or an old size for 50 ms if its thread stands still as the node's lease ends, or a reply is overtaken. Call it again.

## The cause

A node without a lease hides its files' ends behind that size, and the supervisor cannot wait for threads that have had their reply and not yet read the size.

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

Not hiding the ends would give old ones in their place. [Hiding them in time](stopped-node-gives-old-end.md) made this bug easier to meet: a thread had to stand still for a second, and now for 125 ms.

The board lists the files whose attributes a thread may not have taken in. Hiding just those later has not been tried, and would give their old ends for as long.

For `SEEK_END`, the supervisor could first [take the kernel's lock on the file](hidden-end-kills-appender.md#what-was-tried). That has not been tried either. A `stat` takes no lock, so it would remain.

## The test

[`hidden-end-is-seen`](../tests/bugs/wrong/hidden-end-is-seen.py) is expected to fail. It takes the processor from 16 programs for 0.9 s, and 9 or 10 of them get the false size.
