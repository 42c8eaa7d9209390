# A `flock` on a directory holds only within one node

**This bug is open.**

## How it shows

A `flock` on a directory holds only within one node. Lock a file in the directory.

## The cause

The kernel grants it without a request.

The background is in [Locks on directories](locks-on-directories.md).

## What was tried

No cure has been built. Two are [designed](what-fuse-leaves-no-way-to-do.md#a-lock-on-a-directory-there-are-two-ways): a BPF security hook, and a `flock` that the daemon holds on each open directory.

## The test

[`directory-lock-two-holders`](../tests/bugs/lost/directory-lock-two-holders.py) is expected to fail.
