+++
topic = "files"
about = "how one node's sync learns what another has lost"
+++

# A record of losses

**An inode counts its losses, and lists the nodes whose death would be one. A sync fails if a count has risen since its node opened the file.**

## The problem

Testers of release 0.5.0 showed `fsync` returning 0 over [another node's crash](bugs/sync-hides-other-nodes-loss.md) and over [its refused pages](bugs/fsync-hides-other-nodes-refused-store.md), and [LMDB going on](bugs/lmdb-loses-synced-commits.md) with memory that a crash had put back.
A living node can raise a count. The hard part is the dead one, whose journal lacks exactly what it has lost.

## The options

Only the last was built.

| Who says what a dead node has lost | Why not |
|---|---|
| Its masters, from its exclusive locks | Locks stay cached long after a sync, so most alarms would be false. A master can die with it |
| Its machine, from the list in `/run` | That is exact, but comes only with the restart, and never after a power cut |
| A master that it tells before each change | A write under a cached lock would need a master, against P88 |
| The inode, for every file | Each first write to an old file would wait for a commit. To tell a later opener once, a sync would have to change the inode. A job that is run again after a crash would fail for output that it has replaced |
| **The inode, if another node has the file open** | Chosen. A file that one node uses costs nothing. [A later opener is not told](bugs/later-opener-misses-loss.md) |

One flag would do under an exclusive lock. On a hot file it would not: the host can be the one that dies, and a deferral can end before a dead storer is fenced. So each node has its own entry.
No recovery has to visit the inode, since whoever reads the record counts an entry whose node is gone.

The record is an extended attribute that no program can name. A new kind of item would have needed a feature bit, which can be set only with the volume unmounted.

Changes of names and attributes are left out, as P38 and P39 say. So is a short append to a hot log, if both its node and the host die within half a second.

## What it costs

The render job flat out, on 12 nodes and four cores of a busy machine, with the `quick` build. Every answer was right.

| Build | Tasks a second |
|---|---|
| 0.5.0 | 176, 215 |
| With [`msync` covering other nodes' stores](bugs/fdatasync-skips-other-nodes-stores.md) | 137, 178 |
| And with the record | 145, beside the second figures |

A tile costs three more calls to its host, two of them with a commit. While the disk is away, the first write or writable fault on a file that another node has open now waits.
