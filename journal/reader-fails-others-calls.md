# A user who may only read makes other users' calls give `EIO`

**This bug is open.**

## How it shows

A user who may only read makes other users' calls give `EIO` by keeping them slow for 11 s while posing as an overdue call. No way round is known.

## The cause

FUSE does not say what a thread is queued for, so a slow call may be failed for the sake of one that only seems to be behind it.

The background is in [Outages and jams](outages-and-jams.md).

## What was tried

Nothing has been tried. The next step is to fail a call only for one of the same user, or for one whose kernel stack shows that it is queued.

## The test

None has been written yet. It needs a starved reader of a shared log, victims on three nodes, and threads asleep in `vfork`, for about a minute.
