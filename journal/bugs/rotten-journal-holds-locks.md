+++
status = "fixed"
+++

# One rotten record kept a crashed node's locks until a repair

## How it showed

One bit flipped in the middle of a crashed node's journal. Its recovery failed for good, other nodes got `EIO`, and the only way on was to unmount the farm for a repair that discarded the journal.

## The cause

Replay cannot skip a record, since that may cancel earlier ones, and no lock moves before the replay. The record was in one place only.

## The fix

[Each record is written twice](rot-in-last-record.md), and replay uses the copy.

## The test

`tests/bugs/stuck/rotten-journal-holds-locks.py`, and the unit test that is named there.

## The cost

None beyond that of the copy.

## What is left

A record that is damaged in both halves still stops the replay, with an error that names the journal.
