+++
status = "open"
class = "false-errors"
issue = "**A workstation's record lock that has no end and a `flock` on the farm exclude each other,** unlike on a local disk. Give the record lock a length."
scripts = ["workstations-record-lock-meets-flock"]
+++

# A workstation's record lock with no end excludes the farm's `flock`

Found while making the fix that is named below.

## How it shows

It is the known cost of [a fix](workstations-flock-two-holders.md).

## The cause

Neither NFS nor SMB tells a `flock` from such a lock, so the node takes it for both.

## What is left to try

Nothing on the gateway can tell the two apart.

## The test

[`workstations-record-lock-meets-flock`](../../tests/bugs/answers/workstations-record-lock-meets-flock.py) is expected to fail.
