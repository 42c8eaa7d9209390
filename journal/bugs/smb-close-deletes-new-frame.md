+++
status = "open"
class = "lost-data"
issue = "**If a file is deleted by SMB while a workstation has it open, that workstation's close deletes whatever the farm has since put under its name.** Close viewers before rendering a deleted frame again."
scripts = ["smb-close-deletes-new-frame"]
+++

# An SMB close deletes the farm's new frame

Found by an independent tester of the gateways.

## How it shows

A viewer has a bad frame open by SMB, and shares deletion. An artist deletes the frame, and that call returns. The farm renders it again, syncs it, renames it into place and syncs the folder.
Nodes and workstations read the new frame. When the viewer closes the old one, the new one is deleted, with no error.

It takes no fault, and showed in 3 of 3 runs with [the manual's settings](../../docs/gateways.md). With the viewer closed first it showed in 0 of 3. It breaks P2 and P163.

## The cause

Samba 4.17 puts a deletion off until the last close, and then unlinks the name. It keeps its own clients off that name meanwhile, but not the farm.
This is inferred from its behaviour. A local program's rename on a local disk met the same end, in one run.

## What is left to try

- Samba's `recycle` module, which would move the new frame aside. That saves the bytes, but not the name.
- A small module that compares the name's inode with the handle's before it unlinks.
- A setting for gateways: refuse an `unlink` from a process that holds open the file which that name stood for before it was replaced.

None has been tried. Samba 4.22 was, and does the same.

## The test

[`smb-close-deletes-new-frame`](../../tests/bugs/lost/smb-close-deletes-new-frame.py) is expected to fail.
