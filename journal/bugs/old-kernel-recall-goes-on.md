+++
status = "fixed"
+++

# On old kernels, a recall went on without waiting for writeback

## How it showed

It was found by reading. A node that was told that its kernel was older than 6.16, and that had no descriptors left, logged `cannot wait for writeback` and gave
a mapped page's lock to another node all the same. On such a kernel, a store that was still on its way to the daemon would then have been lost.

## The cause

Those kernels needed a call through the daemon's own mount to wait for writeback. A failure of that call was only logged.

## The fix

[The wait](../waiting-for-copies.md) is tried again until it has worked, or the inode or the mount has gone. The lock stays meanwhile.

## The test

None makes the call fail. [`sharing.sh`](../../tests/guest/sharing.sh) covers the wait itself.
