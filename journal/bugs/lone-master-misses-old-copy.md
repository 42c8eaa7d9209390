+++
status = "fixed"
+++

# Nodes that outlive the store and most masters believe a copy that lacks another node's last sync

## How it shows

The author of [the notes](../noting-the-disks-marks.md#syncs-that-wait), a model, found it by reading, and a second model showed it on the real program. A node syncs, and two masters note it. Within half a second that node, those masters and the store fail, and the store comes back on a copy from just before the sync. Another node and the third master replayed the dead node's journal there, and served the file's old contents.

## The cause

Only joining waited for most masters after a restart of the store. Members went by what they and the masters at hand had seen.
A master that had lost its notes also counted towards a joiner's majority.

## The fix

A node that outlives the store checks it against its own syncs, so only those that died with it are in doubt. Each renewal now names the store's run, and the first of each run is flushed.
A fencer reads the dead member's last renewal. If that names an earlier run, it waits for the masters before its anchor, by the joiners' rule (`Standing::check_store_for`). Until then the dead member keeps its locks, and the lost masters' shards are not rebuilt. The master that is left heard of the store with each lock that it was given back.

That rule now counts only masters that tell of an earlier run, unless all are heard. One with no notes knows of none. A node gives such a master its last note, which would have made it seem to remember, so that note is no longer passed on as hearsay.

Two forms were rejected by reading. To wait in every run that the fencer has not checked would stop a farm with one master at any later crash. To wait only if the fencer itself saw the restart fails when the duty goes to a node that joined since.

The simulator showed the need for the flush: its disk drops a fenced key's unflushed writes, and with them every renewal.
It also showed a wait that never ended: a master does not tell a member what it had from that member, and so seemed to know of no earlier run. A member now counts the runs in which it has had that master's echo.

## The cost

Nothing for a task, and one flush for each node and start of the store. If the store, two of three masters and a node are lost together, the farm stands until a second master is back with its notes, or all three are running.
Survivors can still work on the copy under their own locks meanwhile. Both disks are then refused, and nothing is lost silently.

## The test

[`lone-master-misses-old-copy`](../../tests/bugs/lost/lone-master-misses-old-copy.py) failed without the fix. `sim/scripts/noted_syncs` holds that the right store is taken once the masters are back, that a blank master does not count, and that one master is enough for a node that had checked the store.

A second model attacked the fix: with one master gone for good, a node died with the store and with none, one or both of the others, which came back in either order. It was replayed in all five cases.
