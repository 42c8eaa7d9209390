+++
status = "open"
class = "false-errors"
issue = "**By SMB, `take` does not find `Take`,** though programs for Windows and macOS may expect it to. Give each name in its own case."
scripts = ["smb-other-case-is-refused"]
+++

# A name in another case is not found by SMB

## How it shows

It is the known cost of [a fix](smb-save-overwrites-other-case.md). The answer is the one that a node gives, but not the one that a Windows server does. No real program for Windows or macOS was tried.

## The cause

The manual has `case sensitive = yes`.

## What is left to try

Ignoring case only in opens for reading. Samba has no such setting.

## The test

[`smb-other-case-is-refused`](../../tests/bugs/answers/smb-other-case-is-refused.py) is expected to fail.
