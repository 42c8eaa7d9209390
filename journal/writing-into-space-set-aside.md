+++
topic = "files"
+++

# Writing into space that was set aside

**If there is no room to split an unwritten extent, it is filled with zeros and becomes a written one in place.**

xfstests' generic/274 allocates a file, fills the volume, and writes every other block. Each write cuts an extent in three, so the tree
grows, and the write got `ENOSPC`.

- Taking the nodes from the reserve only puts the failure off, and spends what deletions rely on.
- Setting aside the worst case with the extent costs about 1% of every `fallocate`, and a record of whose those blocks are.
- Zeroing needs no room at all. It writes at most one group, 96 MiB, once, and only on a full volume.

The zeros go through ordinary transactions, each of which checks that the extent is unchanged, so they cannot race with another write to it.
The receipt of an append to a hot file may now use the reserve, since it was the other way for such a write to fail. It takes a few blocks for a file at most.
