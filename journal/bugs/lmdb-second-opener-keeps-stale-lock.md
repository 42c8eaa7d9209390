+++
status = "fixed"
+++

# An LMDB user that had never faulted outlived a storer's death

## How it showed

An independent tester of the fix found it. It had found its page in the cache, where a reader had left it. Its lock then made a newcomer trust the stale `lock.mdb`, and [synced commits were lost](lmdb-loses-synced-commits.md).

## The cause

A file counted as mapped only while a handle that had itself asked for a page was open.

## The fix

The file remembers that it has had pages, for as long as it can be mapped.

## The cost

None.

## The test

[`lmdb-second-opener-keeps-stale-lock`](../../tests/bugs/lost/lmdb-second-opener-keeps-stale-lock.py).
