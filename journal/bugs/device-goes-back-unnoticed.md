+++
status = "open"
class = "lost-data"
issue = "**A SAN device that has gone back by less than half a second is believed** until a node misses its last renewal, and for good if none does. So can a rollback of Ceph's image that falls inside a renewal. Replicate synchronously, and roll back no image that is mounted."
races = ["device-goes-back-unnoticed", "device-goes-back-under-writer"]
+++

# A SAN device that has gone back by a moment is believed

Its finder was not noted when it was listed.

## How it shows

A SAN device that has gone back by less than half a second is believed by each node whose last renewal it has, until another node notices, and for good if it has every node's. Replicate synchronously.

## The cause

A node checks the device by reading its last renewal back. It does not know what other nodes have written since.

The background is in [A device went back under running nodes, and nobody noticed](san-reverts-under-nodes.md).

## What was tried

**A check after every read was kept** (`cluster::member::doubted`). The check used to come only before a renewal, so reads that were waiting during a failover were answered by the old copy, however old.
They now fail. By reading, each read from a device takes a second round trip, for two sectors. The block store is as before.

**A renewal before each load of an inode was built on top of that, and dropped.** The script then did not show in three runs of three, since the reader's renewal follows the other node's write. But a device that goes back
after that write, and before the reader takes the lock, still passes. So it would silence the script for two more round trips, and not end the bug.

**A mark with each lock was built, and dropped** (9752ffb, reverted by 28ff4c1). It was thought to be the cure. A demote ends by writing one more renewal, and sends it to every master. They pass it to every member before any grant,
and each read from the device checks all the marks. That is about 70 lines.

| Script | Without marks | With marks |
|---|---|---|
| The device goes back after the lock has moved | Old data in 5 of 5 runs | `EIO` in 5 of 5 |
| It goes back while the writer still has the lock | Old data in 5 of 5 | Old data in 5 of 5 |

In the second case the mark is written on the old copy, and vouches for nothing. A mark after every commit, read back before the next, would close that. It would still miss a writer that crashes after its `fsync`,
unless each `fsync` also waited for a master, and [then a crash of everything](recent-replica-of-disk-believed.md). By reading, the trial already cost a write for each demote, a message to every member from every master, and a sector for each writer after every read.

## Why no check alone can end it

Let a node's `fsync` return, the device drop that one commit, and the node crash. Compare that with a crash just before the commit. The device is the same in both, and in the second the others must replay the journal and go on.
So they can be told apart only if each `fsync` waits until another machine knows of it. If that is a master, the same holds for a crash of both. It ends only with [a durable write elsewhere for each sync](recent-replica-of-disk-believed.md#why-no-fix-is-possible-without-a-wait).
The block store [now has that](../noting-the-disks-marks.md#syncs-that-wait). A device has no position to note, so it needs marks that are read back, which is the fix that is left to try.

While the writer lives, a mark helps only if each commit is read back after it, since a device can go back to just after any mark. [Checksums](silent-damage-is-believed.md) do not help, as they go back with the data.
A prototype with marks that were read back did pass both scripts, with 61 reads for each task in place of 21, and a third more processor time.

The block store has marks that cost no write, since it numbers its runs, and [they do go with each lock](old-copy-displaces-right-disk.md).
Ceph is checked as a SAN is, so [a rollback](ceph-rollback-gives-old-data.md) that falls between a renewal's check and its write is covered by that write. The ledger's serial exposes it within 5 s, if it goes back further than that.

## The test

[`device-goes-back-unnoticed`](../../tests/bugs/lost/device-goes-back-unnoticed.py) is expected to fail, though it may pass by chance. It puts the device back within one renewal, and another node reads old data.
So is [`device-goes-back-under-writer`](../../tests/bugs/lost/device-goes-back-under-writer.py), for the second case.

A device that goes back further while no node runs is refused by the masters' notes: see [`device-without-noted-sync-believed`](../../tests/bugs/lost/device-without-noted-sync-believed.py).

The check after each read is tested by `a_read_from_a_device_that_has_lost_a_renewal_fails_without_waiting_for_the_next`, in `crates/cluster/tests/processes/the_past.rs`.

## Attempts to break it

The check after each read was read for false alarms. It takes the renewal to compare with before it reads, so a renewal that ends meanwhile cannot make the device look old. Its test passed 15 times, three at a time.
