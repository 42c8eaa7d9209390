+++
status = "fixed"
+++

# After a crash, `fsync` failed for a hot file whose store another node had synced

## How it showed

An independent tester of [the fix for `fsync` after a crash](fsync-hides-crash.md) found it, and that fix had caused it.
One node stored to a hot file's mapping, and another read and synced that. The first crashed within a second, and its next `fsync` gave `EIO` though the store was safe.

## The cause

A file was struck off the list of those at risk when its inode's lock moved. A hot file's does not move, and only its pages' locks do.

## The fix

It is now struck off when a page's lock moves, if all of its changes are durable by then.

## It came back once

[The cure for lost stores](fsync-hides-lost-store.md) listed a file from its first writable page until it could no longer be mapped, and the script then showed 3 false alarms in 3 crashes.
That was taken for the cure's price, wrongly. A page that has been recalled can have no more stores, so the file is struck off when the last has gone, and listed again at the next fill.

## The test

[`hot-file-fails-fsync`](../../tests/bugs/wrong/hot-file-fails-fsync.py) failed without each fix.

## The cost

Two small writes to `/run` each time that a node loses all its writable pages of a file and takes one back.
