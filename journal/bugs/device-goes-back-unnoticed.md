+++
status = "open"
class = "lost-data"
issue = "**A SAN device that has gone back by less than half a second is believed** until a node misses its last renewal, and for good if none does. Replicate synchronously."
races = ["device-goes-back-unnoticed"]
+++

# A SAN device that has gone back by a moment is believed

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

To end it, each grant of a lock would have to carry a mark that the last holder had written after its changes, through a change of master too. That has not been built, and is the fix that is left to try.

## The test

[`device-goes-back-unnoticed`](../../tests/bugs/lost/device-goes-back-unnoticed.py) is expected to fail, though it may pass by chance. It puts the device back within one renewal, and another node reads old data.

What was kept is tested by `a_read_from_a_device_that_has_lost_a_renewal_fails_without_waiting_for_the_next`, in `crates/cluster/tests/processes/the_past.rs`.

## Attempts to break it

The check after each read was read for false alarms. It takes the renewal to compare with before it reads, so a renewal that ends meanwhile cannot make the device look old. Its test passed 15 times, three at a time.
