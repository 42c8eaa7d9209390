+++
status = "open"
class = "wrong-data"
issue = "**A hot directory in a snapshot can have another time at each mount**."
races = ["snapshot-has-times-from-its-future"]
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

## What was tried

Nothing yet.

## The test

[`snapshot-has-times-from-its-future`](../../tests/bugs/wrong/snapshot-has-times-from-its-future.py) shows it only in some runs.
