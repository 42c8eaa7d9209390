+++
status = "fixed"
+++

# A punch that failed after it had returned 0

## How it showed

A punch or a zeroing returned 0, and every node went on reading the old bytes. The next sync gave `EIO` or `ENOSPC`. It took an outage of the
store that lasted over 25 s, or a full volume. About 5 in 300 seeds of the simulator's `mounts` failed in this way.

## The cause

If the file is open for reading and writing, the range is cleared only [after the kernel has wiped it](../punching-beside-stores.md), which is after
our reply. That second half had a deadline, and could need room: it moved a tiny file's bytes to a block, and a zeroing freed its blocks and then allocated again.

## The fix

`fs::data::clearing` is the second half, and neither an outage nor a lack of room makes it fail.

- The first half rehearses it, in a transaction that is thrown away. So an outage, damage or an empty reserve gives its error before the reply.
- Inline bytes are zeroed where they are. A zeroing marks its extents unwritten, and so keeps its blocks.
- It has no deadline. Where it comes before the reply, the call's own deadline ends it.
- If others have used up the reserve since the rehearsal, and the file's tree cannot grow, it writes zeros over the blocks instead.

## The test

`tests/bugs/lost/punch-undone-by-outage.py`, and the simulator's scripts in `punches.rs`.

## The cost

By reading: a punch plans its change twice, and reads its edges before the reply. During an outage the file stays locked until the punch is done.
A zeroing no longer gives its blocks back to a thinly provisioned disk. One of very many extents takes several transactions, so a crash before it is
synced can leave it done in part. A punch that had to write zeros frees none of those blocks.

## What is left

A fencing loses an unsynced punch, as it does an unsynced write. So does damage that appears between the two halves, or lies beyond the first stretch
of a zeroing. The next sync or close reports either.

## Attempts to break it

Stalled flushes beside punches and stores showed that [a writeback waited for the punch without a limit](punch-holds-up-writeback.md). Other nodes' calls ended in time, and nobody was fenced.
On a full volume, 740 random punches and zeroings of 60 files gave one `ENOSPC`, and another node read exactly what the others should have left.
