+++
status = "open"
class = "false-errors"
issue = "**On a published file, a workstation's exclusive record lock and a shared `flock` on the farm exclude each other,** unlike on a local disk. Wait for the lock."
scripts = ["workstations-record-lock-meets-flock"]
+++

# A workstation's record lock excludes the farm's `flock`

Found while making the fix that is named below.

## How it shows

It is the known cost of [a fix](workstations-flock-two-holders.md).

## The cause

Neither NFS nor SMB tells a `flock` from such a lock, so on a published file [the farm's `flock` is a record lock too](../one-writing-side.md#locks).

## What is left to try

Nothing on the gateway can tell the two apart.

## The test

[`workstations-record-lock-meets-flock`](../../tests/bugs/answers/workstations-record-lock-meets-flock.py) is expected to fail.
