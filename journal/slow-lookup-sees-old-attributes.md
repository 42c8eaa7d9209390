# `O_PATH` or a working directory shows old attributes for 250 ms

**This bug is open.**

## How it shows

`O_PATH` or a working directory shows old attributes for 250 ms if its caller took over 1 s to bring in an inode that the kernel had just dropped. Use an ordinary descriptor.

## The cause

A recall waits only a second for such a caller, whose reply then brings the old attributes in. This is by reading.

The background is in [Recalls queued behind waits that a user controlled](busy-threads-fence-node.md).

## What was tried

The recall used to wait without limit, which got the node fenced.

## The test

None has been written yet. A thread must stand still for a second, between its reply and the kernel's making of the inode.
