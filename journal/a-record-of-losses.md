+++
topic = "files"
about = "how one node's sync learns what another has lost"
+++

# A record of losses

**An inode counts its losses, and lists the nodes whose death would be one. A sync fails for those that no sync had reported when its node opened the file.**

## The problem

Testers of release 0.5.0 showed `fsync` returning 0 over [another node's crash](bugs/sync-hides-other-nodes-loss.md) and over [its refused pages](bugs/fsync-hides-other-nodes-refused-store.md), and [LMDB going on](bugs/lmdb-loses-synced-commits.md) with memory that a crash had put back.
A living node can raise a count. The hard part is the dead one, whose journal lacks exactly what it has lost.

## The options

The last two were built.

| Who says what a dead node has lost | Why not |
|---|---|
| Its masters, from its exclusive locks | Locks stay cached long after a sync, so most alarms would be false. A master can die with it |
| Its machine, from the list in `/run` | That is exact, but comes only with the restart, and never after a power cut |
| A master that it tells before each change | A write under a cached lock would need a master, against P88 |
| The inode, for every change | [Undone](bugs/lone-writer-hides-loss.md): each first write after a sync waited for a commit |
| **The inode, for stores, and for writes if another node may have the file open** | Chosen. Writes to a file that one node uses cost nothing. It covers [later openers](bugs/later-opener-misses-loss.md), [fenced nodes' handles](bugs/fenced-collector-misses-loss.md) and [early appends](bugs/two-deaths-hide-lost-append.md) |

One flag would do under an exclusive lock. On a hot file it would not: the host can be the one that dies, and a deferral can end before a dead storer is fenced. So each node has its own entry.
No recovery has to visit the inode, since whoever reads the record counts an entry whose node is gone.

The record is an extended attribute that no program can name. A new kind of item would have needed a feature bit, which can be set only with the volume unmounted.

Changes of names and attributes are left out, as P38 and P39 say.

## What it costs

The render job flat out, on 12 nodes and four cores of a busy machine, with the `quick` build. Every answer was right.

| Build | Tasks a second |
|---|---|
| 0.5.0 | 176, 215 |
| With [`msync` covering other nodes' stores](bugs/fdatasync-skips-other-nodes-stores.md) | 137, 178 |
| And with the record | 145, beside the second figures |

A tile costs three more calls to its host, two of them with a commit. While the disk is away, the first write or writable fault on a file that another node has open now waits.

Covering later openers and early appends cost more. These are turns a second of one program, in two runs each, with the `quick` build on five cores that a compiler was using too.

| Turn | Before | After |
|---|---|---|
| Write and `fsync` a lone file | 1,980, 2,270 | 2,340, 2,190 |
| Open, map, store, `msync` and close it | 480, 640 | 540, 340 |
| Append to a hot log, from three nodes in turn | 830, 1,100 | 1,030, 1,060 |
| The same, with an `fsync` | 640, 690 | 530, 510 |
