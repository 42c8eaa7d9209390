+++
status = "fixed"
+++

# A backup with a damaged journal can be neither adopted nor repaired

## How it shows

The store loses 12 KiB of its checksums, over both headers of the journal of a slot that was never used. The farm works on, and "Back up the store" succeeds.
In "Restore the store", `snapshot adopt` ends with `damaged journal of slot 100 ...; run glockworks fsck`. That ends with `refusing another cluster's volume`, and says only how to destroy it. Every file in the backup is whole.

It showed in 4 runs of 4, and in none of 2 without the rot. By reading, `snapshot mount` fails in the same way, and so does the adoption of a copy that was taken during a repair.
Putting the old cluster's id in `cluster.toml` for the repair should get round it. No document says so, and it was not tried.

It was found by an independent tester of the operator's tools.

## The promise

P172, P333 and P334: a backup that is made and restored by the documented steps has every file. P346: a repair mends a damaged journal.

## The cause

`adopt` (`crates/format/src/adopt.rs`) replays every journal whose header it cannot read, and fails before it has changed the cluster's id. It reads through no `SalvagingDisk`, so it refuses headers that pass their own checksums.
`fsck` (`crates/cli/src/volume.rs`) calls `check_cluster` before anything else.

## The fix

If a journal is damaged, or a repair was under way, `adopt` gives the volume its new id together with the mark of an unfinished repair. It then fails, and says to run `fsck --repair`.
`snapshot mount` makes that repair in memory, unless it would lose something. That reads all the metadata, so such a mount is as slow to start as a repair.

Replaying through a `SalvagingDisk` was rejected. A header that fails the store's checksum may be an old one, and nothing would check what its replay had done.

## The test

[`damaged-backup-cannot-be-adopted`](../../tests/bugs/stuck/damaged-backup-cannot-be-adopted.py).
