+++
status = "fixed"
+++

# A hot directory in a snapshot can have another time at each mount

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

A hot directory in a snapshot can have another time at each mount of it, often the time of that mount. It is a race.

Right: a snapshot never changes (P170). It is the volume at one instant, so nothing in it is younger than that.

## The cause

By reading: the snapshot's node takes in the intents that the copy holds. For one whose grant had not been committed, `stamp_grant` (crates/fs/src/volume/entries.rs) calls `touch`, which reads the clock.
`stamp_late` beside it gives a time that depends on the order in which the slots deliver.
With CONTROL=1 each node writes in a directory of its own.

## The fix

On a snapshot, a directory that takes intents in gets the latest time that any of them has, and at least a nanosecond more than it had stored. That depends neither on the clock nor on their order. It costs a few bytes of memory for each such directory.

## The test

[`snapshot-has-times-from-its-future`](../../tests/bugs/wrong/snapshot-has-times-from-its-future.py).
