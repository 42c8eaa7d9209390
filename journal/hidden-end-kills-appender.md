# An append under `RLIMIT_FSIZE` gets `SIGXFSZ`

**This bug is open.**

## How it shows

An append under `RLIMIT_FSIZE` gets `SIGXFSZ` while its node has no lease. Set no limit on file sizes.

## The cause

A node without a lease hides its files' ends behind a size of 2^62. The kernel judges an append by that size before it asks.
That begins [just before the lease ends](stopped-node-gives-old-end.md), so a store that is away for 2 s is enough.

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

No cure has been built. Files that are open only for writing are [spared](append-position-is-wrong.md). Not hiding the other ends would give old ones in their place,
and a smaller false size would give them to readers beyond it.

One way is left, by reading. `fuse_direct_write_iter` takes the kernel's lock on the file before `generic_write_checks` reads the size, and `fuse_file_llseek` does so for `SEEK_END`.
A supervisor that kept that lock with a held call of its own would make both wait until the true size is back. It would need a thread for each such file,
and a way into the mount while that answers nothing.

## The test

[`hidden-end-kills-appender`](../tests/bugs/wrong/hidden-end-kills-appender.py) is expected to fail.
