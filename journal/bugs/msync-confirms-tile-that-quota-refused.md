+++
status = "fixed"
+++

# `msync` confirmed a tile that had been thrown away

A model found it, as a tester of release 0.7.0.

## How it showed

Four workers shared one mapping, as threads or after a `fork`. A quota or a full store refused all four tiles at their writeback. The first `msync` failed, and the other three returned 0.

## The cause

A loss failed one sync through each handle, and one by each thread that had changed the inode. A store sends no request, so its thread was never known.

## The fix

A quota [no longer loses stores](quota-drops-mapped-frame.md). For any other loss, the first sync through a handle that may have had stores lists the machine's threads. Each of those then fails its first sync through such a handle (`durability::losses`).
A thread or a handle that begins later hears nothing. Only a sync after a loss pays for the list.

A sync's request has no range, and a host's refusal names no pages to the mount. So a worker whose own tile was kept fails too, as one with a handle of its own always has.
To compare a thread's time of birth with the loss's was not built: `/proc` gives it in steps of 10 ms, in which a program can hear of a loss and start a new worker.

## The test

[`msync-confirms-tile-that-quota-refused`](../../tests/bugs/lost/msync-confirms-tile-that-quota-refused.py). The finder's script could not outlive a `SIGBUS`. This one has its four cases at a quota, and again on a full store, which still refuses writebacks.

A second model [attacked the fix](../promising-room.md#a-second-models-attack), with busy readers, copies, new limits, late threads, a 0.7.0 node and the main job.
