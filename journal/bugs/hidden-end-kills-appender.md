+++
status = "fixed"
+++

# An append under `RLIMIT_FSIZE` gets `SIGXFSZ`

## How it shows

An append under `RLIMIT_FSIZE` gets `SIGXFSZ` while its node has no lease. Set no limit on file sizes.

## The cause

A node without a lease hides its files' ends behind a size of 2^62. The kernel judges an append by that size before it asks.
That begins [just before the lease ends](stopped-node-gives-old-end.md), so a daemon that is paused for 2 s is enough, or a store that is away for 30 s.

The background is in [Telling readers of growth](../telling-readers-of-growth.md).

## What was tried

Files that are open only for writing are [spared](append-position-is-wrong.md). For the others, no size will do. `filemap_splice_read` gives the end without a request at any offset from the kernel's size on,
and `generic_write_check_limits` sends the signal without a request if that size is at the limit or above. A program can choose both the offset and the limit after the size has been set.

Keeping appenders away from the size was tried, since `fuse_direct_write_iter` takes the kernel's lock on the file before `generic_write_checks` reads it. In the test, another thread began an `fsync` as the store was paused,
so that a held call had that lock. The append then waited, and was still refused. After a pause of 4 s the holder was answered before the size had been put right. In a pause of 28 s the holder was failed at its deadline, as it must be, and the append got the hidden size.

So no fix is possible for an outage that outlasts a deadline. One is left for shorter ones: a holder of the supervisor's own, which is answered only once the size is right.
It needs a thread for each such file, and a descriptor that was opened before the lapse, which would keep the mount from being unmounted. It has not been built.

## The fix

[A mere lapse no longer hides any end](../no-lock-moves-without-proof.md), since no lock moves without proof. That file has the cost. [A fencing still hides them](../hiding-ends-exactly.md).

## The test

[`hidden-end-kills-appender`](../../tests/bugs/wrong/hidden-end-kills-appender.py) shows it on release 0.5.0.
