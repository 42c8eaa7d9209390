+++
status = "fixed"
+++

# A hot directory in a snapshot can have times from before its last change

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for changing times](snapshot-has-times-from-its-future.md) has left. A backup that goes by a time can pass such a directory over (P19).

## The cause

An intent that the times did not yet account for moved them on by only a nanosecond.

## The fix

It moves them to the time at which the snapshot was taken, as `snapshot list` gives it, or on by a nanosecond if they are there already. That is the same at every mount and in any order, and no change in the snapshot is later.
Recording a time in each intent would have needed a new format.

## The cost

Such a directory's times can be later than its last change, by as long as the snapshot took and a second or two. A backup that goes by a time then looks into it once too often.

## The test

[`snapshot-has-old-directory-times`](../../tests/bugs/wrong/snapshot-has-old-directory-times.py). It was a race.
