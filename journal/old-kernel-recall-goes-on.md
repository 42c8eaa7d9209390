# On old kernels, a recall went on without waiting for writeback

## How it showed

It was found by reading. A node that was told that its kernel was older than 6.16, and that had no descriptors left, logged `cannot wait for writeback` and gave
a mapped page's lock to another node all the same. On such a kernel, a store that was still on its way to the daemon would then have been lost.

## The cause

Those kernels need [a call through the daemon's own mount](recalling-pages.md) to wait for writeback. A failure of that call was only logged.

## The fix

That part of the recall is sent again until the call has worked, or the inode or the connection has gone.

## The test

`tests/bugs/lost/old-kernel-recall-goes-on.py`. It shows that the lock waits. The loss itself needs an old kernel, and has not been seen.

## The cost

By reading: a node on such a kernel that cannot reach its own mount for about 7 s is fenced for keeping the lock, and its programs then hear of the loss.

## Attempts to break it

It was only read. An aborted mount ends the retries, and they pause while the supervisor covers. If the daemon's own call keeps failing, the node keeps the lock and is fenced.
