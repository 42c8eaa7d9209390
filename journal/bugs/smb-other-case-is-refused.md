+++
status = "fixed"
+++

# A name in another case is not found by SMB

## How it shows

It is the known cost of [a fix](smb-save-overwrites-other-case.md). The answer is the one that a node gives, but not the one that a Windows server does. No real program for Windows or macOS was tried.

## The cause

Release 0.6.0's settings had `case sensitive = yes`.

## What was considered

Ignoring case only in opens for reading. Samba has no such setting.

## The fix

The share `farm` [cannot be written](../one-writing-side.md), so it safely ignores case, in published folders too. A published folder's own share still does not, and the manual says so.

## The test

[`smb-other-case-is-refused`](../../tests/bugs/answers/smb-other-case-is-refused.py) showed it on release 0.6.0, and passes now.
