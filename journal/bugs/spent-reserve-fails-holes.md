+++
status = "fixed"
+++

# Once mappings have used the reserve, a hole cannot be read

## How it shows

It is what [the fix for reading holes](mapped-hole-cannot-be-read.md) has left, and was found while building that. Stores into holes go on after the volume is full, until they have taken half of the reserve, which is 0.1% of the volume.
Other nodes' loans count too, until those close their files. From then on a fill of a hole fails if its handle can be mapped writable. By reading, that includes `sendfile`, and before Linux 6.6 `read`.

Any other handle gets the page with no block, and it is recalled after a millisecond or so. By reading, a mapper that stores to it meanwhile loses that store, and its next sync gives `ENOSPC`.
The first version failed those readers too, which the simulator refused (`old-mounts`, seed 0).

## The cause

FUSE does not say whether a fault is a store, and a page that was read can be stored to later without a word. So a page that has no block must either be refused to readers too, or [put its stores at risk](reader-lets-store-skip-its-room.md).

## What is left to try

While there is no room, new read-only handles could bypass the cache. That would close `cat`'s instant, but spare no mapping.

## The test

[`spent-reserve-fails-holes`](../../tests/bugs/wrong/spent-reserve-fails-holes.py) is expected to fail.
