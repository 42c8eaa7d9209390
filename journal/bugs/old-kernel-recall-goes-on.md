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

At first that part of the recall was sent again until it had worked. Now [such kernels have no dirty pages](old-kernels-writeback.md), and the wait is deleted.

## The test

`old-kernels-writeback` in `tests/bugs/lost`.

## The cost

[Shared writable mappings are refused there](old-kernels-refuse-mappings.md).
