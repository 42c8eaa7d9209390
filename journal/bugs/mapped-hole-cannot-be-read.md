+++
status = "open"
class = "false-errors"
issue = "**On a full volume, reading a hole through the page cache gives `SIGBUS` or `ENOSPC` while that node has the file open for reading and writing**, and on a nearly full one it takes room. Read it on another node."
scripts = ["mapped-hole-cannot-be-read"]
+++

# On a full volume a mapped hole cannot be read

## How it shows

It is the price of [faulting a store that would find no room](mapped-store-lost-on-full-volume.md). By reading, `sendfile` through such a handle fails too.

## The cause

FUSE does not say whether a fault is a store, and a page that was read can be stored to later without a word.

## What was tried

Reads that bypass the cache are spared. So were those through a read-only handle, until that [lost stores](reader-lets-store-skip-its-room.md).

## The test

[`mapped-hole-cannot-be-read`](../../tests/bugs/wrong/mapped-hole-cannot-be-read.py) is expected to fail.
