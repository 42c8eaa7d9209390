# A crashed node's locks are held until the farm is unmounted for a repair, which discards its journal

**This bug is open.**

## How it shows

A crashed node's locks are held until the farm is unmounted for a repair, which discards its journal, if that journal has rotted. Use a disk that checks its own data.

## The cause

Replay refuses a journal with a bad record before a good one, and no lock moves before the replay. A repair discards the whole journal, with up to 30 s of synced changes.

The background is in [Repairing a volume](repairing-a-volume.md).

## What was tried

Replaying only the records before the bad one was found unsafe. Writing each record twice has not been tried.

## The test

[`rotten-journal-holds-locks`](../tests/bugs/stuck/rotten-journal-holds-locks.py) is expected to fail.
