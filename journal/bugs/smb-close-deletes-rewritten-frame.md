+++
status = "fixed"
+++

# An SMB close deletes a frame that the farm has rewritten

Found by an independent tester of the gateways, with the settings of release 0.6.0.

## How it shows

A viewer has a frame open, and an artist deletes it. The farm renders it again with `O_CREAT | O_TRUNC`, and syncs it. The viewer's close deletes it. It takes no fault. Samba 4.17 and 4.22 both show it. It breaks P2.

## The cause

Samba puts a deletion off until the last close. Unlike in [the case of a renamed frame](smb-close-deletes-new-frame.md), the inode is the same, so no comparison of inodes can save it.

## What was tried

`vfs objects = recycle` does not cure it: the name still goes, and a `.recycle` folder appears.
The node hears nothing of the deletion before the last close.
Its script showed the same on ext4, with no cluster.

## The fix

[Each file has one writing side](../one-writing-side.md). The deletion is refused at once in the farm's folders, and the farm's write in a published one.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up.
