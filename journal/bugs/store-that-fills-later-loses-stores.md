+++
status = "open"
class = "lost-data"
issue = "**If the store's own disk fills between a page's fault and its writeback, stores into a hole are lost,** and the next sync gives `ENOSPC`. Under a snapshot, such stores to old data wait for room instead, and can give `EIO`. Keep the store's disk larger than the volume, and sync before you trust a mapped file."
scripts = ["store-that-fills-later-loses-stores"]
+++

# A store that fills after the fault still loses stores

It is what [promising room](../promising-room.md) has left. A model found it by reading, as it made that change.

A fault is refused unless the store has room for all that its node has promised. But the store does not know of those promises. So writers on any node, and other users of its host, can take the room afterwards.
A page that was cached before a snapshot was taken has no promise at all.

The fix that is left to try is a request by which a node sets bytes aside in the block store, which would hold them as it holds its reserve. Ceph has nothing of the kind.
To write such pages into the store's reserve was not built: nothing bounds them against it, and a commit that the disk refuses [stops its node](stores-under-snapshot-stop-node.md).

[The script](../../tests/bugs/lost/store-that-fills-later-loses-stores.py) is expected to fail.
