+++
status = "fixed"
+++

# A full tree fails a program that only reads through `O_RDWR`

A model found it, as a tester. [Promised room](../promising-room.md) caused it, and 0.7.0 does not have it.

**How it showed.** At a quota or on a full store, `sendfile` and `copy_file_range` from a sparse file failed, if it was opened with `O_RDWR`. A private or read-only mapping of that handle got `SIGBUS`. LMDB and SQLite map their files in that way.

**Cause.** A fill counted as a reader's only if its handle could not be mapped writable.

**Fix.** After a refusal, the node reads the caller's mappings. If none of that file is shared and writable, the fill is a reader's: it needs no promise, and its pages are recalled at once. A caller that cannot be seen is refused as before.
So is a process that has a writable mapping and also copies. Its system call does not settle that, since any call may be faulting on a buffer.

**Cost.** One read of `/proc` for each refused fill, and nothing while there is room.

**Test.** [The script](../../tests/bugs/wrong/full-tree-fails-copies.py).

A second model attacked the fix, and found that [a store can race such a reader](store-races-reader-on-full-store.md).
