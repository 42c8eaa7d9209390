+++
status = "open"
class = "wrong-data"
issue = "**A listing of a hot directory can be old just after its host changes**."
races = ["listing-misses-names-at-a-new-host"]
+++

# A listing of a hot directory can be old just after its host changes

## How it shows

An independent tester of hot inodes found it, on release 0.5.0.

A listing of a hot directory misses files that were made and synced before it began, and shows deleted ones, just after the host has changed.

No fault is needed. Nodes make, sync and delete files in a few directories, and others list them. Two nodes take turns to move a
subdirectory from one to the next, which makes the mover their host. Right: a listing shows every change that had returned (P20, P26, P3).

## The cause

By reading: `Site::catch_up_for` in crates/fs/src/hot/claims/granting.rs commits before a listing only if the host has a roll already, and the
listing then reads the durable view. Without a roll it waits in `Recaller::inherit` for the task that is taking in the old host's
intents. But `is_needed` there turns false as soon as a new claim begins a roll, which can be before those intents are committed.
The end of any other recall then wakes the listing, and `Rolls::require_known` lets it read the old entries.
The disk answers in 10 ms, which makes it likelier. QUICK_DISK=1 leaves that out. CONTROL=1 moves no subdirectory.

## What was tried

Nothing yet.

## The test

[`listing-misses-names-at-a-new-host`](../../tests/bugs/wrong/listing-misses-names-at-a-new-host.py) shows it only in some runs.
