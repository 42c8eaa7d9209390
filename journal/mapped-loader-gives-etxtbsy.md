# A dynamic loader on the volume gives writers `ETXTBSY`

**This bug is open.**

## How it shows

A dynamic loader on the volume gives writers `ETXTBSY` for as long as it is mapped. Replace it by renaming.

## The cause

The daemon sees a file opened for running, and then closed. It cannot see that Linux stops protecting a loader when `execve` ends.

The background is in [Locks that end with a close](locks-that-end-with-a-close.md).

## What was tried

No cure is known in FUSE.

## The test

[`mapped-loader-gives-etxtbsy`](../tests/bugs/wrong/mapped-loader-gives-etxtbsy.py) is expected to fail.
