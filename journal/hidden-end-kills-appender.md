# An append under `RLIMIT_FSIZE` gets `SIGXFSZ`

**This bug is open.**

## How it shows

An append under `RLIMIT_FSIZE` gets `SIGXFSZ` while its node has no lease. Set no limit on file sizes.

## The cause

A node without a lease hides its files' ends behind a size of 2^62. The kernel judges an append by that size before it asks.
That begins [just before the lease ends](stopped-node-gives-old-end.md), so a store that is away for 2 s is enough.

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

No cure is known for the append. Not hiding the ends would give old ones in their place.

## The test

[`hidden-end-kills-appender`](../tests/bugs/wrong/hidden-end-kills-appender.py) is expected to fail.
