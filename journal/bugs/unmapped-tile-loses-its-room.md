+++
status = "fixed"
+++

# An unmapped tile lost its room before it was written

A model found it, as a tester of release 0.7.0.

## How it showed

On a full volume, a job closed a hot frame, stored to its tile and unmapped it. It ended well, and most of the tile was zeros.

## The cause

A demote repaid its loans before it drained the outbox. So the host took the blocks back while their pages were still queued, and then found none for them.

## The fix

Loans and promises go with a lock in one place, `Hosts::give_up_room`, which drains the outbox first. The demote had to wait for that anyway, so a task has no more events.

## The test

[`unmapped-tile-loses-its-room`](../../tests/bugs/lost/unmapped-tile-loses-its-room.py).

A second model read the fix and ran its script again, as it [attacked promised room](../promising-room.md#a-second-models-attack). It wrote no load for this bug alone.
