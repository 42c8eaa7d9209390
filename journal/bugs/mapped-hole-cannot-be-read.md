+++
status = "open"
class = "false-errors"
issue = "**On a full volume, reading a hole gives `SIGBUS` through a mapping of a handle for reading and writing**, and on a nearly full one it takes room. Open the file read-only."
scripts = ["mapped-hole-cannot-be-read"]
+++

# On a full volume a mapped hole cannot be read

## How it shows

It is the price of [faulting a store that would find no room](mapped-store-lost-on-full-volume.md). By reading, `sendfile` through such a handle fails too, and before Linux 6.6 so does its `read`.

## The cause

FUSE does not say whether a fault is a store, and a page that was read can be stored to later without a word.

## What was tried

Plain reads, and all reads through a read-only handle, are spared.

## The test

[`mapped-hole-cannot-be-read`](../../tests/bugs/wrong/mapped-hole-cannot-be-read.py) is expected to fail.
