# An `RWF_APPEND` write overwrites another node's append

**This bug is open.**

## How it shows

An `RWF_APPEND` write overwrites another node's append if its `io_uring` entry is at once used for a write at the old end, or the kernel shows no stacks. Open with `O_APPEND`.

## The cause

A request does not carry the call's flags, so the daemon reads them from the submission queue. If the entry now holds another write that fits the request, the daemon believes that one.

The background is in [What a request leaves out](what-a-request-leaves-out.md).

## What was tried

Nothing has been tried. The cure, by reading, is to treat every intent from a queue as unknown.

## The test

[`reused-ring-entry-overwrites-append`](../tests/bugs/lost/reused-ring-entry-overwrites-append.py) is expected to fail.
