+++
status = "fixed"
+++

# A hole that was mapped in an outage of the masters has no room

It is what [lending blocks to holes](../lending-blocks-to-holes.md) has left, and the simulator found the choice behind it.

## The cause

A node that has used up its groups can take no other without a master. The first version failed the fault then, so an outage ended every job that was filling a sparse file.
`stores_to_a_hole_outlast_a_group_lock_that_is_refused_at_once` demands that they go on, as they did in release 0.5.0. So the page comes with no block, provided that an eighth of the volume is free.

It is left to try to lend those pages their blocks, or to recall them, once the masters are back.

[`outage-leaves-hole-without-room`](../../tests/bugs/lost/outage-leaves-hole-without-room.py) shows it.

Such pages are now the main way in which a full volume refuses a store after its fault. No other script has one, so nothing demands any more that [they are refused quickly beside an unreadable header](unreadable-header-stalls-full-volume.md).
