+++
status = "open"
class = "lost-data"
issue = "**After a crash another program's `fsync` can take the one error, and the author's gives 0**."
scripts = ["neighbour-uses-up-crash-error"]
+++

# After a crash another program's `fsync` can take the one error, and the author's gives 0

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

A job appends to a shared log and closes it. Its node's daemon crashes, loses the record, and is started again. Another job appends to the log, and its `fsync` gets the one EIO.
The first job then opens the log and syncs it, and gets 0. After a fencing it gets EIO. The control has no neighbour.
Right (P48): one `fsync` by each thread that made a lost change fails.

## The cause

By reading: `AtRisk` (crates/mount/src/durability/at_risk.rs) lists inodes but not their authors, so `Losses::note_for_inode` has none after a crash.

## What was tried

Nothing yet.

## The test

[`neighbour-uses-up-crash-error`](../../tests/bugs/lost/neighbour-uses-up-crash-error.py) is expected to fail.
