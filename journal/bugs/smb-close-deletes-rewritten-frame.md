+++
status = "open"
class = "lost-data"
issue = "**If a file is deleted by SMB while a workstation has it open, the farm can still rewrite it, and that workstation's close then deletes it.** Close viewers before rendering a deleted frame again."
scripts = ["smb-close-deletes-rewritten-frame"]
+++

# An SMB close deletes a frame that the farm has rewritten

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

A viewer has a frame open, and an artist deletes it. The farm renders it again with `O_CREAT | O_TRUNC`, and syncs it. The viewer's close deletes it. It takes no fault. Samba 4.17 and 4.22 both show it. It breaks P2.

## The cause

Samba puts a deletion off until the last close. Unlike in [the case of a renamed frame](smb-close-deletes-new-frame.md), the inode is the same, so no comparison of inodes can save it.

## What was tried

`vfs objects = recycle` does not cure it: the name still goes, and a `.recycle` folder appears.
The node hears nothing of the deletion before the last close.
With `LOCAL_DISK=FOLDER` the script shows the same on ext4, with no cluster.

## The test

[`smb-close-deletes-rewritten-frame`](../../tests/bugs/lost/smb-close-deletes-rewritten-frame.py) is expected to fail, and passes with `CONTROL=1`.
