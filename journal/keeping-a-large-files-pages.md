+++
topic = "files"
+++

# Keeping a large file's pages when its lock leaves

## The problem

The inode's lock covered all of a file's pages, so whoever wanted to change one byte had them all dropped first. With 20 GiB mapped by 42 programs that took 17 s, and on a busy machine [killed them](bugs/big-mapping-recall-gives-eio.md).

## The options

| | The write, with 20 GiB mapped | |
|---|---|---|
| Drop the pages on several threads | 8.5 s, measured with a shrink on four cores | Built too (c2f355c6), for the cases that zones leave |
| Make the file hot, and lock what is cached | | It needs 160,000 spans, and a host for a file that is only read |
| Have the writer tell each watcher of each range | | A new message, with its own rules for a silent node |
| **A lock for each zone of 64 MiB** (c3dc3ff8) | 0.07 s | |

A node that is called back takes its zones shared, and keeps their read-only pages. A writer takes a zone exclusively before it first changes it, and lets go at once.

**Writers need not hold zones.** I first meant them to, in the deferred mode so that a hot file's writers would not fight. But a node starts keeping only as it gives up a shared or exclusive lock, when no other can be writing.
So passing through once in a tenure is enough, and nothing needs to happen when a writer's locks are evicted.

**Writers do not know whether anybody keeps.** The master could say so with its grant. Instead only zones that lie wholly within the file are kept, so small files and growth cost nothing.
An overwrite of a large file costs one round trip for each 64 MiB in a tenure, and needs a master for that.

**A shrink takes back every zone.** At first it took only those that it cut. But a kernel drops all of a file's pages as it takes a smaller size, while its node holds the lock and can show no progress. With 20 GiB that gave `EIO`. It now takes 8.5 s.

## What is left

- [Pages that can be changed are all dropped](bugs/writable-mapping-is-dropped-whole.md), and so are those past the first 256 GiB.
- A kernel that is shown a new modification time drops the file's pages by itself. So a `stat` or a `read` on the keeping node still costs its cache. That caller waits, and the writer does not.

## Tests

The simulator's zones have one page, so every scenario with an open file keeps some.
`large-file-recall-fences-node` no longer caused a long recall. Its node now has the file open for writing too, and 400 programs map it in place of 96, since several threads share the work.
