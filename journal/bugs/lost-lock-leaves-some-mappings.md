+++
status = "fixed"
+++

# Some mappings of a program that has lost a lock go on working

## How it showed

A program has lost a lock in a fencing, and another program on its node brings a page into the cache, by a mapping or through a read-only handle.

- If the first has mapped *another* file than the one that it locked, through a handle that is still intact, it can store to that page.
- If it has mapped the locked file through a read-only handle, it can load from that page, or `sendfile` it. It sees the file's present bytes, but without its lock.

Its own faults are refused in both cases. The developer who mended [the mappings of the locked file](lost-lock-keeps-mapping.md) and [the holder's other changes](fenced-sqlite-spoils-journal.md) found this.

By reading, a holder also escapes if it has closed its descriptor and keeps a `flock` only through a mapping, since holders are found by their descriptors.

## The cause

The page cache belongs to the file, and a mapping uses a cached page with no request.

## What was tried

The only cure that FUSE leaves is to refuse the page to the whole node. For read-only handles that was built and taken out again: any user who could read a shared library could lock and map it,
and after a fencing nobody on that node could run it. For other files it would take a search of all the machine's mappings before every writable fill, for as long as any lock is lost. That has not been built.

## The fix

[A lost lock ends its holder](../a-lost-lock-ends-its-holder.md), before any page is handed out again. A process that has the locked handle only through a mapping is found too.

## The test

[`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py) has `storing`, `storing_daemon` and `by_mapping`, under five faults. They replace this bug's own script, which expected `SIGBUS`.
