+++
status = "fixed"
+++

# An SMB close deletes the farm's new frame

Found by an independent tester of the gateways.

## How it shows

A viewer has a bad frame open by SMB, and shares deletion. An artist deletes the frame, and that call returns. The farm renders it again, syncs it, renames it into place and syncs the folder.
Nodes and workstations read the new frame. When the viewer closes the old one, the new one is deleted, with no error.

It takes no fault, and showed in 3 of 3 runs with [the manual's earlier settings](../../docs/gateways.md). With the viewer closed first it showed in 0 of 3. It breaks P2 and P163.

## The cause

Samba 4.17 puts a deletion off until the last close, and then unlinks the name. It keeps its own clients off that name meanwhile, but not the farm.
This is inferred from its behaviour. A local program's rename on a local disk met the same end, in one run.

## The fix

Samba has a descriptor of any file that it means to delete. If its process has none of what the name stands for now, the node gives `ENOENT`, and the close reports that.

| Other option | Verdict |
|---|---|
| Refuse a process that holds the file which the name stood for before | It refused ordinary deletions too |
| Samba's `recycle` module | It would save the bytes, but not the name |
| A module of our own | It would have to be built for each version of Samba. Not built |

## The cost

Each deletion by SMB reads its process's list of descriptors. [A narrower case remains](smb-close-deletes-reopened-frame.md), and so does [a frame that is rewritten in place](smb-close-deletes-rewritten-frame.md).

## Since release 0.7.0

[Each file has one writing side](../one-writing-side.md), so the case cannot arise, and that guard is deleted.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up.
