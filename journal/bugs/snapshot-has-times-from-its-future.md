+++
status = "fixed"
+++

# A hot directory in a snapshot can have another time at each mount

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

A hot directory in a snapshot can have another time at each mount of it, often the time of that mount. It is a race.

Right: a snapshot never changes (P170). It is the volume at one instant, so nothing in it is younger than that.

## The cause

Each mount of a snapshot takes in the intents that the copy holds. For one whose grant had not been committed, that read the clock. For a reserved name, the time depended on the order in which the slots delivered.

## The fix

In a snapshot, each intent that the directory's times do not yet account for moves them on by one nanosecond. So they still change with the names, and depend on neither the clock nor any order.
That left them [up to two seconds too old](snapshot-has-old-directory-times.md), so they now move at least to the snapshot's own time.

## The cost

None is known. Such a directory's times are not exactly those that the live one had.

## The test

[`snapshot-has-times-from-its-future`](../../tests/bugs/wrong/snapshot-has-times-from-its-future.py) shows it on release 0.5.0. It is a race.
