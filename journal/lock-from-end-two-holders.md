# An `fcntl` lock from `SEEK_END` covers the wrong bytes

**This bug is open.**

## How it shows

An `fcntl` lock from `SEEK_END` covers the wrong bytes after another node has changed the file's size. Call `fstat`, and count from `SEEK_SET`.

## The cause

The kernel turns the range into offsets with its own size, which may be old, and does not tell the daemon that it did. A range that would then start before zero gives `EINVAL` unasked.

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

Only a range near a hidden end is refused. The untried cure is to read the caller's `struct flock` through `/proc`, and count from the true size.

## The test

[`lock-from-end-two-holders`](../tests/bugs/lost/lock-from-end-two-holders.py) is expected to fail.
