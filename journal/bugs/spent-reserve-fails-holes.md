+++
status = "open"
class = "false-errors"
issue = "**On a full volume whose reserve has gone to mappings, reading a hole gives `SIGBUS` or `ENOSPC`,** if the file is open with `O_RDWR` on that node and the read goes through the page cache. Free some room, or read it on another node."
scripts = ["spent-reserve-fails-holes"]
+++

# Once mappings have used the reserve, a hole cannot be read

## How it shows

It is what [the fix for reading holes](mapped-hole-cannot-be-read.md) has left, and was found while building that. Stores into holes go on after the volume is full, until they have taken half of the reserve, which is 0.1% of the volume.
Other nodes' loans count too, until those close their files. From then on a fill of a hole fails if the file can be mapped writable on its node, even for `cat`.

## The cause

FUSE does not say whether a fault is a store, and a page that was read can be stored to later without a word. So a page that has no block must be refused to readers too, or [its stores are lost](reader-lets-store-skip-its-room.md).

## What is left to try

While there is no room, new read-only handles could bypass the cache. That would spare `cat`, but no mapping.

## The test

[`spent-reserve-fails-holes`](../../tests/bugs/wrong/spent-reserve-fails-holes.py) is expected to fail.
