+++
status = "fixed"
+++

# `fdatasync` after a prefetch left out other nodes' stores to a mapping

## How it showed

An independent tester of file contents found it, on release 0.5.0. After one `posix_fadvise`, `sendfile` or `copy_file_range` through a handle, its `fdatasync` returned 0, and another node's crash then lost an earlier store.

## The cause

Any handle that had asked for a page was taken to be mapped, and its `fdatasync` for an `msync`.

## The fix

The guess is deleted, since [every sync now covers other nodes' stores](fdatasync-skips-other-nodes-stores.md).

## The cost

None beyond that fix's.

## The test

[`fdatasync-after-prefetch-misses-store`](../../tests/bugs/lost/fdatasync-after-prefetch-misses-store.py).
