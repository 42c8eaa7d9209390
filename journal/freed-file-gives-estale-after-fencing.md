# `getxattr` gives `ESTALE` and then `ENOENT`, in place of `EIO`

**This bug is open.**

## How it shows

`getxattr` gives `ESTALE` and then `ENOENT`, in place of `EIO`, on an open file that was freed while its node was fenced. Treat them as `EIO`.

## The cause

It is not traced. Such calls name the inode and no handle, so they seem to miss the check that fails a handle.

The background is in [Inodes that are removed but still held](removed-but-still-held.md).

## What was tried

Nothing has been tried.

## The test

[`freed-file-gives-estale-after-fencing`](../tests/bugs/wrong/freed-file-gives-estale-after-fencing.py) is expected to fail.
