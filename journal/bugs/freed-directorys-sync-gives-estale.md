+++
status = "fixed"
+++

# A sync of a directory that was removed during a fencing gives `ESTALE`

## How it shows

A node is paused until it is fenced. Another node removes a directory that is open there. After the node has rejoined, `fsync` and `fdatasync` of that descriptor give `ESTALE`, where `fchmod` gives `EIO`.

It showed in 3 runs of 3, and in none of 2 without the pause. Release 0.5.0 has it too.

It was found by an independent tester of the fix for [a freed directory's descriptor](freed-directorys-descriptor-gives-estale.md).

## The promise

P19: no local descriptor gives `ESTALE`. P27 allows only `EIO` after a fencing.

## The cause

`explain_freed` (`crates/mount/src/names/retries.rs`) gives `EIO` for an open directory only if `Call::is_about_attributes`, which leaves `FSYNCDIR` out. So the sync is taken for a path's lost race.

## The fix

The sync of a directory is on that list. That alone changed nothing: `make_durable` had also recorded `Stale` as a loss, and now does not.

## The cost

None.

## The test

[`freed-directorys-sync-gives-estale`](../../tests/bugs/answers/freed-directorys-sync-gives-estale.py) showed it on release 0.5.0, and passes now.
