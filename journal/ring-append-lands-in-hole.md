# An `RWF_APPEND` write lands in a hole at an old end

**This bug is open.**

## How it shows

An `RWF_APPEND` write lands in a hole at an old end if its `io_uring` entry is used again at once. Open with `O_APPEND`.

## The cause

When the daemon cannot see a write's flags, it writes at the kernel's offset, provided that only holes lie there.

The background is in [What a request leaves out](what-a-request-leaves-out.md).

## What was tried

Giving `EAGAIN` over holes too would cure it, but would fail programs on several nodes that each write their own part of a file. That has not been tried.

## The test

[`ring-append-lands-in-hole`](../tests/bugs/lost/ring-append-lands-in-hole.py) is expected to fail.
