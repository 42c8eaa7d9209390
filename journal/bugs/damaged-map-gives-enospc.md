+++
status = "fixed"
+++

# One bad bit in the group map made an empty volume full

## How it showed

An independent tester of the core found it. With one bit of the map flipped, every create on every node gave `ENOSPC`, though 99% of the volume was free.

## The cause

A node reads the map before it opens a group. It took the map's damage for the group's, and passed over that group. One sector of the map covers 3,584 groups, so the search found none.

## The fix

With a damaged map, a node goes by the group's own header and its witness. It starts a new group only if the header is blank or [another volume's](damaged-map-on-used-disk.md), and leaves the map for a repair to make anew.

## The test

[`damaged-map-gives-enospc`](../../tests/bugs/wrong/damaged-map-gives-enospc.py) failed without the fix. It also repairs the volume afterwards, and reads the new files back.

## The cost

None on a sound volume. By reading, a device that held other data has few blank headers, so a damaged map can still give `ENOSPC` there once the groups in use are full.
