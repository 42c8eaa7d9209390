# `sync` and `syncfs` return 0 and confirm nothing

**This bug is open.**

## How it shows

`sync` and `syncfs` return 0 and confirm nothing before Linux 6.18, or without loop devices. Use `fsync`, or a newer kernel; the node warns when it mounts.

## The cause

FUSE passes `syncfs` on only for a mount that has a block device, and only since Linux 6.18. Otherwise the kernel returns 0 without a request, so the daemon can neither act nor fail.

The background is in [Hearing of syncfs](hearing-of-syncfs.md).

## What was tried

The node mounts on an empty loop device where it can. Elsewhere the only cures are to refuse a writable mount, or to commit each change before answering. Neither has been tried.

## The test

[`syncfs-without-loop-device`](../tests/bugs/lost/syncfs-without-loop-device.py) is expected to fail.
