+++
status = "fixed"
+++

# Silent nodes kept dead masters in office

## How it showed

Two of three masters lost power together with half of the nodes. The other nodes got `EIO` until an operator stepped in.
The same happened when masters came back from a power cut as standbys, and one master and half of the nodes stayed off.

## The cause

A master counts the members that it cannot hear as votes for the masters that they might still be using, so that the small side of
a partition cannot take over. It stops when the ledger has stood still for 15 s. But the elder advanced the ledger every 5 s, even if
it was itself among those who had lost the masters. So the dead masters were never benched, and the live one was too few to fence anybody.

## The fix

An elder that has lost most of the serving masters puts off its periodic refresh (`Core::await_next_record`). It still writes what
an anchor needs.

## The test

The simulator's `lost_masters` scripts, and `rack-loss-stops-farm` and `dead-master-never-replaced` in `tests/bugs/stuck`.
All four failed without the fix.

## The cost

By reading: while the elder has lost most masters, etcd's record of the disk's state grows older than 5 s.
Such a farm waits 15 s for the ledger, and then for the fencing of the silent nodes, so some calls fail before it works again.

## Attempts to break it

By reading, a takeover cannot give two holders, even if the silent nodes are working on behind a partition. A moved shard grants nothing until each of them has reported, or has been preempted and replayed.
The price is theirs: if they lack etcd, and the elder is on the small side, they are all now fenced, as they already were if the elder was on their own side.
686 fresh seeds of the simulator's `locks` passed, as did 525 of the same with the code from before these fixes.
