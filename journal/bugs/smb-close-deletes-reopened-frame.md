+++
status = "open"
class = "lost-data"
issue = "**If a file is deleted by SMB while a workstation has it open, and that workstation then opens the farm's new file of that name too, closing the old one deletes the new one.** Close viewers before rendering a deleted frame again."
scripts = ["smb-close-deletes-reopened-frame"]
+++

# An SMB close deletes the farm's new frame, if that workstation has opened it too

## How it shows

It is what is left of [a wider bug](smb-close-deletes-new-frame.md), and was found by reading that fix. It breaks P2.
A frame that the farm renames into place between the node's look at the name and its unlink would be lost too. That has not been seen.

## The cause

The node lets Samba unlink any file of which its process has a descriptor. With one of each file, it cannot tell which is meant.

## What is left to try

A Samba that compares the name's inode with the handle's. Refusing whenever the process has the old file open [refuses ordinary deletions](smb-close-deletes-new-frame.md).

## The test

[`smb-close-deletes-reopened-frame`](../../tests/bugs/lost/smb-close-deletes-reopened-frame.py) is expected to fail.
