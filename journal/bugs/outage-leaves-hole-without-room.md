+++
status = "fixed"
+++

# A hole that was mapped in an outage of the masters had no room

It is what [lending blocks to holes](../lending-blocks-to-holes.md) had left, and the simulator found the choice behind it.

## How it showed

A page of a hole came in while a master had been away for over 3 s. The volume then filled, and a store to that page was dropped. The next sync gave `ENOSPC`.

## The cause

A node that has used up its groups can take no other without a master. So that an outage would not end every job that was filling a sparse file, the page came with no block if an eighth of the volume was free.

## The fix

That exception is deleted: **no writable page is handed out without room.** While no master serves, a fault that needs a new group waits as any call does, and gives `SIGBUS` after 25 s.
To lend such pages their blocks once the masters are back was not built, since the volume can fill first.

## The tests

[`outage-leaves-hole-without-room`](../../tests/bugs/lost/outage-leaves-hole-without-room.py).

The simulator's `stores_to_a_hole_outlast_a_group_lock_that_is_refused_at_once` demanded the exception. In its place, `a_store_to_a_hole_is_refused_while_no_group_can_be_had_and_is_kept_afterwards` has the same outage.
It demands `SIGBUS` then, no trace of that store, and that all stores are kept afterwards.

A full volume now refuses no store after its fault, so nothing demands that [such stores are refused quickly beside an unreadable header](unreadable-header-stalls-full-volume.md).
