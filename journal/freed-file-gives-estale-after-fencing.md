# `getxattr` gives `ESTALE` and then `ENOENT`, in place of `EIO`

**This bug is open.**

## How it shows

`getxattr` gives `ESTALE` and then `ENOENT`, in place of `EIO`, on a file that is open only for writing, and was freed while its node was fenced. Treat them as `EIO`.

## The cause

It is not traced. Such calls name the inode and no handle, so they seem to miss the check that fails a handle.

The background is in [Inodes that are removed but still held](removed-but-still-held.md).

## What was tried

A file that is open for reading now gives `EIO`, as a side effect of [another fix](fenced-fstat-gives-huge-size.md).

## The test

[`freed-file-gives-estale-after-fencing`](../tests/bugs/wrong/freed-file-gives-estale-after-fencing.py) is expected to fail.
