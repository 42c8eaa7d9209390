+++
status = "fixed"
+++

# Painters that fill the store lose their last stores

A model found it, as a tester of [promised room](../promising-room.md). In 0.7.0 they lost all that did not fit, and got no `SIGBUS`.

**How it showed.** Jobs on four nodes painted sparse frames until the store's own disk was full. Each got `SIGBUS`, but had lost 2 to 13 MiB that it had stored before. One job alone lost a page. A job that had read 2 MiB of holes lost most of them to a `write` that came first.

**Cause.** Each node could promise 16 MiB of the same free room. Nothing kept writers from it either, since the store does not know of promises. And a writeback was refused without a look if any call had just been.

**Fix.** Calls and new promises already stop short of the store's end, by one journal for each node. A mapping's pages may now be written into that room, on whichever node, and near the end a node promises at most half a journal (`node::backing`).
It promises more only from what is free beyond 4 GiB, or beyond a quarter of a small disk. While it has over 16 MiB promised, it asks the store twice a second, and calls its promises in when that room has gone.

**Other options.**

| Option | Against it |
|---|---|
| Keep back a second room, of 32 MiB for each node (b1388eff) | It lost nothing either, and leaves the journals all of theirs. But writers were refused early, by up to a sixteenth of a small disk, which two of the simulator's scripts forbid |
| Tell the store of each promise (not built) | It is exact, but costs a request before a fault's answer, and Ceph has nothing of the kind |

**Cost.** Stores can take about half of the room that is kept for the journals' first lap. A new node's deletions then reach the store's reserve sooner. A task of the main job has no new event while its node has under 16 MiB promised. No time was measured.

**Test.** [The script](../../tests/bugs/lost/painters-overfill-store.py). What something else takes from that disk [can still lose stores](store-that-fills-later-loses-stores.md), and so can writers on a small volume, whose journals are short.

A second model attacked the fix: six nodes with fresh journals each stored 14 MiB on a full store, and then synced 11,000 changes. No store was lost, the host kept 46 MiB, and a fencing, a restart of the store and a deletion all worked.
