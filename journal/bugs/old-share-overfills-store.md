+++
status = "fixed"
+++

# Nodes took over a mebibyte more than a full store had room for

## How it showed

`writers_are_refused_in_time_and_deleting_makes_room` failed 2 of 300 seeds of the simulator. Three nodes had stored 1,027 KiB too much when they were refused.

## The cause

By reading: each node [allows itself a share](../a-store-that-fills.md) of the free room, and all shares together were half of it. A slow node could spend an old share after the others had used up the rest.

## The fix

The shares together are a quarter. In the same 300 seeds, the most that was taken beyond the room fell to 514 KiB, about one write each of two nodes.

## The test

That script, on those seeds. Its six usual ones do not show the bug.

## The cost

By reading: a node asks the store for its room about twice as often while less than 16 MiB for each member is left.
