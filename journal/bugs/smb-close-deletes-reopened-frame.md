+++
status = "fixed"
+++

# An SMB close deletes the farm's new frame, if that workstation has opened it too

## How it shows

It is what is left of [a wider bug](smb-close-deletes-new-frame.md), and was found by reading that fix. It breaks P2.
A frame that the farm renames into place between the node's look at the name and its unlink would be lost too. That has not been seen.

## The cause

The node lets Samba unlink any file of which its process has a descriptor. With one of each file, it cannot tell which is meant.

## What was considered

A Samba that compares the name's inode with the handle's. Refusing whenever the process has the old file open [refuses ordinary deletions](smb-close-deletes-new-frame.md).

## The fix

[Each file has one writing side](../one-writing-side.md). The deletion is refused at once in the farm's folders, and the farm's write in a published one.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up.
