+++
status = "fixed"
about = "the dropped store is cured, and the reader gets `SIGBUS`, as on a full tmpfs"
+++

# Once mappings had used the reserve, a reader's page let a store be dropped

## How it showed

It is what [the fix for reading holes](mapped-hole-cannot-be-read.md) had left. Stores into holes go on after the volume is full, until they have taken half of the reserve, which is 0.1% of the volume.
Other nodes' loans count too, until those close their files. From then on a fill of a hole failed if its handle could be mapped writable.

Any other handle got the page with no block, and it was recalled after a millisecond or so. A mapper that stored to it meanwhile lost that store, and its next sync gave `ENOSPC`.

## The cause

FUSE does not say whether a fault is a store, and a page that was read can be stored to later without a word. So a page that has no block must either be refused to readers too, or [put its stores at risk](reader-lets-store-skip-its-room.md).

## The fix

That exception is deleted: **no writable page is handed out without room.** A read-only handle bypasses the cache if the file is open with `O_RDWR` on its node, so its `read` needs none.

What cannot have a right answer gets a clear error, until there is room again. A fault on a hole gives `SIGBUS`, as on a full tmpfs.
`sendfile` of a hole fails, and so does a `read` through a handle that was opened before the `O_RDWR` one, or on Linux before 6.6.

## The tests

[`readers-page-drops-store`](../../tests/bugs/lost/readers-page-drops-store.py) shows the dropped store.
[`spent-reserve-fails-holes`](../../tests/bugs/wrong/spent-reserve-fails-holes.py) demanded zeros from the mapping. It now demands what a full tmpfs gives, and zeros once there is room.
