+++
status = "open"
class = "lost-data"
issue = "**An old copy of the disk is believed** if all processes stop at once and the copy is under 5 s older, or is from the moments in which over 256 nodes left together. Keep copies where the store cannot be started on them by mistake."
races = ["recent-copy-of-disk-believed"]
+++

# An old copy of the disk is believed

## How it shows

An old copy of the disk is believed if all processes stop at once and the copy is under 5 s older, or is from the moments in which over 256 nodes left together. Keep copies where the store cannot be started on them by mistake.

## The cause

Only running processes and etcd know how new the disk must be, and etcd hears of that every 5 s.

The background is in [When etcd, or the disk, comes back from the past](../when-etcd-forgets.md).

## What was tried

A build was made in which the eldest node advances the ledger every 50 ms, and not every 5 s. The copy was refused in two runs of the script, and believed in the third. That would
have etcd write twenty times a second for ever, and only narrows the gap, so it was dropped.

No period can close it. Once every process has died, only the disk and etcd remain. If etcd has heard nothing since the copy was taken, the copy and etcd together are just what a power cut at that moment
would have left, and that must be accepted. So a cure must have each `fsync` wait for a durable write to something other than the disk. That is either etcd, though the farm is promised to work without it, or a disk in each node, which none needs so far.

[A clean stop of up to 256 nodes is now covered](copy-from-clean-stop-believed.md). For more, a fix is left to try: the view could name the last slot to be vacated, which a joining node would then require to be free.
For a crash, no fix is left that keeps the other promises.

## The test

[`recent-copy-of-disk-believed`](../../tests/bugs/lost/recent-copy-of-disk-believed.py) is expected to fail.
