# `stat` or `SEEK_END` gives 2^62, or an old size for 50 ms

**This bug is open.**

## How it shows

`stat` or `SEEK_END` gives 2^62, or an old size for 50 ms if its thread stands still as the node's lease ends, or a reply is overtaken. Call it again.

## The cause

A node without a lease hides its files' ends behind that size, and the supervisor cannot wait for threads that have had their reply and not yet read the size.

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

No cure is known. Not hiding the ends would give old ones in their place.

## The test

None has been written yet. A thread must stand still in the kernel for over 125 ms, just after its reply.
