+++
status = "open"
class = "lost-data"
issue = "**If something else fills the store's own disk between a page's fault and its writeback, stores into a hole are lost,** and the next sync gives `ENOSPC`. On a small volume, the farm's own writes can do that too. Under a snapshot, such stores to old data wait for room instead, and can give `EIO`. Keep the store's disk larger than the volume, and sync before you trust a mapped file."
scripts = ["store-that-fills-later-loses-stores"]
+++

# A store that fills after the fault still loses stores

It is what [promising room](../promising-room.md) has left. A model found it by reading, as it made that change.

A fault is refused unless the store has room for all that its node has promised. But the store does not know of those promises. So other users of its host can take the room afterwards. The farm's own calls [leave it](painters-overfill-store.md), unless the volume is too small for journals of 32 MiB.
A page that was cached before a snapshot was taken has no promise at all.

One fix that is left to try is a request by which a node sets bytes aside in the block store, which would hold them as it holds its reserve. Ceph has nothing of the kind.

A second model tried the other (13f18a94): never refuse a promised page, so that it goes into the store's reserve, as an accepted `write` does.

- The script then kept all 4 MiB. A job that had 100 MiB promised had them called in by the review. It got `SIGBUS` after 12 MiB, and lost nothing. No commit waited.
- It was reverted, since this loss is how six scripts provoke a refused store, in order to check who is told. They are `full-volume-store`, `msync-confirms-tile-that-quota-refused`, `hole-takes-allocated-stores-along`, `read-only-syncfs-hides-refused-store`, `fsync-hides-other-nodes-refused-store` and `outsiders-syncfs-hears-of-loss`. Each failed, and `close-that-fails-keeps-lock` would check nothing. They need another cause first, such as a farm at level 16.
- It was not tried with so many nodes that their promises exceed the reserve. A commit that the disk refuses [stops its node](stores-under-snapshot-stop-node.md).

[The script](../../tests/bugs/lost/store-that-fills-later-loses-stores.py) is expected to fail.
