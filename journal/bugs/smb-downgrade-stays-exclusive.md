+++
status = "open"
class = "false-errors"
issue = "**A workstation that turns its exclusive SMB lock into a shared one still keeps other readers out.** Unlock, and lock again."
scripts = ["smb-downgrade-stays-exclusive"]
+++

# An exclusive lock by SMB cannot be made shared

Found while making the fix that is named below.

## How it shows

It is the known cost of [a fix](smb-lock-test-weakens-lock.md). The range stays exclusive until it is unlocked.

## The cause

Linux's client sends the same requests for `F_GETLK` as a program for Windows does for a downgrade, so the node takes the safe side.

## What is left to try

Nothing on the gateway can tell the two apart.

## The test

[`smb-downgrade-stays-exclusive`](../../tests/bugs/answers/smb-downgrade-stays-exclusive.py) is expected to fail.
