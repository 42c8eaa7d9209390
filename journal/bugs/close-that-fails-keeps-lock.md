+++
status = "fixed"
+++

# A `close` that failed and kept its locks

## How it showed

A process locked a mapped file with `fcntl`, stored to it on a full volume, and ended. Its lock stayed for as long as its parent had the file open.

## The cause

Once a writeback has failed, the kernel's next `close` of the file returns that error before it sends its flush. Only the flush frees a process's locks.

## The fix

A writeback is always answered with success. The loss was recorded already, and `close`, `msync` and `fsync` report it from [that record](../what-a-sync-answers-for.md).
The simulator, which ends a node that loses stores, now learns of that from the mount.

## The test

`tests/bugs/stuck/close-that-fails-keeps-lock.py`.

## The cost

By reading: `sync_file_range`, which sends us no request, no longer reports a page that was refused.

## Attempts to break it

Stores to holes of a full volume were reported with `ENOSPC` by each of `fsync`, `fdatasync`, `msync`, `syncfs` and `close`, after an unmap too, and through a read-only handle and one that was opened later.
The same held after two other nodes had written to the file in turn.
