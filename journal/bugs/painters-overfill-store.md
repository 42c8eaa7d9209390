+++
status = "fixed"
+++

# Painters that fill the store lose their last stores

A model found it, as a tester of [promised room](../promising-room.md). In 0.7.0 they lost all that did not fit, and got no `SIGBUS`.

**How it showed.** Jobs on four nodes painted sparse frames until the store's own disk was full. Each got `SIGBUS`, but had lost 2 to 13 MiB that it had stored before. One job alone lost a page. A job that had read 2 MiB of holes lost most of them to a `write` that came first.

**Cause.** Each node could promise 16 MiB of the same free room. Nothing kept writers from it either, since the store does not know of promises. And a writeback was refused without a look if any call had just been.

**Fix.** Calls and new promises stop short of the store's end, by twice what the nodes may then have promised (`node::backing`). Only a mapping's pages are written into that room, on whichever node.
A node may promise more than its 16 MiB only from what is free beyond 4 GiB. While it has, it asks the store twice a second, and calls its promises in when that room has gone. On a small disk these figures shrink with its size.

The other way was to tell the store of each promise. It is exact, but costs a request before a fault's answer, and Ceph has nothing of the kind.

**Cost.** The store counts as full up to 32 MiB sooner for each node, and at most a sixteenth of its disk. A task of the main job has no new event while its node has under 16 MiB promised. No time was measured.

**Test.** [The script](../../tests/bugs/lost/painters-overfill-store.py). What something else takes from that disk [can still lose stores](store-that-fills-later-loses-stores.md).
