+++
status = "open"
class = "false-errors"
issue = "**A job that is run again on a node that was fenced gets `EIO` from its sync**, though its frame is whole. Run it on another node."
scripts = ["rerun-job-fails-its-sync"]
+++

# A job that is run again on a node that was fenced gets `EIO` from its sync

## How it shows

A model, as a tester of 0.7.0, found it.

A job is writing its frame when its node is paused and fenced. The job is killed, and the node joins again. Later the job is run again on that
machine, as the manual advises. The new process opens the frame with O_TRUNC, writes all of it and syncs. The sync gives EIO, though every byte is durable.
On any other machine it succeeds. So a job that is retried on the same machine fails again, once for each of its files. FAULT=kill crashes the daemon instead.
The sync should succeed: docs/corner-cases.md says that a later opener is told of a loss only until "the file has been emptied".
It breaks P48, whose exception says so. Release 0.6.0 has it too. It takes one fault, which may be long past.

## The cause

`note_emptied` in mount/src/session/syncing.rs clears the loss for renames (`tell_publisher`) and in the file's record.
It leaves the mount's own note of it. `Loss::tell` in mount/src/durability/losses.rs takes every handle for an old one until some sync has reported that.

## What was tried

Nothing yet.

## The test

[`rerun-job-fails-its-sync`](../../tests/bugs/answers/rerun-job-fails-its-sync.py) is expected to fail.
