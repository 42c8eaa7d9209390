+++
status = "fixed"
+++

# An exclusive lock by SMB cannot be made shared

Found while making the fix that is named below.

## How it shows

It is the known cost of [a fix](smb-lock-test-weakens-lock.md). The range stays exclusive until it is unlocked.

## The cause

Linux's client sends the same requests for `F_GETLK` as a program for Windows does for a downgrade, so the node takes the safe side.

## What was considered

Nothing on the gateway can tell the two apart.

## The fix

The node now does as Samba asks, as [ext4 does](smb-lock-test-weakens-lock.md).

## The test

[`smb-downgrade-stays-exclusive`](../../tests/bugs/answers/smb-downgrade-stays-exclusive.py) showed it on release 0.6.0. It now uses a published file, and passes.
