# A write at an old end or a direct read gives `EAGAIN`, and `RWF_NOAPPEND` `EOPNOTSUPP`

**This bug is open.**

## How it shows

A write at an old end or a direct read gives `EAGAIN`, and `RWF_NOAPPEND` `EOPNOTSUPP`, if its `io_uring` entry is used again at once. Try again.

## The cause

A request carries neither the call's flags nor its buffer. If the daemon cannot find them, it refuses what could destroy data.

The background is in [What a request leaves out](what-a-request-leaves-out.md).

## What was tried

No cure is known in FUSE.

## The test

[`ring-write-gives-eagain`](../tests/bugs/wrong/ring-write-gives-eagain.py) is expected to fail.
