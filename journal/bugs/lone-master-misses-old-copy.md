+++
status = "open"
class = "lost-data"
issue = "**A copy of the store that lacks a crashed node's last half second is believed while the masters that noted it are away,** if other nodes and one master have run on, or if one of the two has lost its notes. Replicate synchronously, and give each master a rack of its own."
no_test_yet = "A test must kill a node and the two masters that it chose between a sync and that node's next pulse, and restart the store on a copy from the same half second."
+++

# Nodes that outlive the store and most masters believe a copy that lacks another node's last sync

## How it shows

The author of [the fix](../noting-the-disks-marks.md#syncs-that-wait), a model, found it by reading. A node syncs, and two masters note it. Within half a second that node, those masters and the store fail, and the store comes back on a copy from just before the sync. The other nodes and the third master go on there. The copy is refused as soon as either master is back, and by then each disk lacks something.

## The cause

Only joining waits for most masters after a restart of the store. Members go by what they and the masters at hand have seen, so that the farm survives the loss of a rack.
A master that has lost its notes also counts towards a joiner's majority, since nothing tells it from a new one.

## What is left to try

Replaying no journal in a new run of the store until most masters have been heard. A rack with the store and two masters would then stop the farm until one of them is back.

## The test

None yet.
