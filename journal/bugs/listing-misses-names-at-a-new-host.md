+++
status = "fixed"
+++

# A listing of a hot directory can be old just after its host changes

## How it shows

An independent tester of hot inodes found it, on release 0.5.0.

A listing of a hot directory misses files that were made and synced before it began, and shows deleted ones, just after the host has changed.

No fault is needed. Nodes make, sync and delete files in a few directories, and others list them. Two nodes take turns to move a
subdirectory from one to the next, which makes the mover their host. Right: a listing shows every change that had returned (P20, P26, P3).

## The cause

A listing reads the host's durable view. A new host takes in the intents that the last one left, and any view that still lists their claimants must stop until it has.
But the check let every view pass once the host had a roll of its own, and a new claim can begin one before those intents are committed. `stat` could show old times in the same way.

## The fix

A roll records the commit that began it. `Transaction::require_known_claims` stops any view from before that commit, and waits for it. So the rule has one home, whatever the work.

A listing or a `stat` can wait for one more commit just after a change of host.

## The test

[`listing-misses-names-at-a-new-host`](../../tests/bugs/wrong/listing-misses-names-at-a-new-host.py) shows it on release 0.5.0, in 4 to 22 s. It is a race.
