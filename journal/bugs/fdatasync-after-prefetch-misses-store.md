+++
status = "open"
class = "lost-data"
issue = "**`fdatasync` after a prefetch leaves out other nodes' stores to a mapping**, which their crash then loses. Use `fsync`."
scripts = ["fdatasync-after-prefetch-misses-store"]
+++

# `fdatasync` after a prefetch leaves out other nodes' stores to a mapping

## How it shows

An independent tester of file contents found it, on release 0.5.0.

`fdatasync` returns 0 without covering another node's store to a mapping, though its handle has never been mapped. The store is lost
when that node crashes. It is enough that `posix_fadvise`, `sendfile` or `copy_file_range` has once fetched a page through the handle.

Right: the store is kept. Only a handle that has been mapped is excepted. This breaks P38 (P255 in the newer list).

## The cause

By reading: `Session::sync` (mount/src/session/syncing.rs) takes the call for an `msync` if `Handles::is_mapped` (handles/table.rs), and that
is true after any fill through an `O_RDWR` handle (`Handles::note_fill`).

With CONTROL=1 the handle is read with `pread` instead. HOW=sendfile or HOW=copy tries the other calls.

## What was tried

Nothing yet.

## The test

[`fdatasync-after-prefetch-misses-store`](../../tests/bugs/lost/fdatasync-after-prefetch-misses-store.py) is expected to fail.
