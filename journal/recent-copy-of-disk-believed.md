# An old copy of the disk is believed

**This bug is open.**

## How it shows

An old copy of the disk is believed if all processes stop at once and the copy is under 5 s older, or over 32 nodes left together. Keep copies where the store cannot be started on them by mistake.

## The cause

Only running processes and etcd know how new the disk must be, and etcd hears of that every 5 s.

The background is in [When etcd, or the disk, comes back from the past](when-etcd-forgets.md).

## What was tried

Nothing has been tried. Recording the serial at the last leave would cover a clean stop, but not a power cut.

## The test

[`recent-copy-of-disk-believed`](../tests/bugs/lost/recent-copy-of-disk-believed.py) is expected to fail.
