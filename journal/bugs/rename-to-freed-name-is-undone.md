+++
status = "fixed"
+++

# In a hot directory, a synced file's rename to a name that was just freed dies with its node

## How it shows

An independent tester of hot inodes found it, on release 0.5.0.

In a hot directory, a synced file's rename to a free name dies with its node, if that node has just freed the name or moved the file.

A program publishes a frame as it often does: it writes and syncs `frame.tmp`, takes the old `frame` out of the way, and renames.
Its node is killed. The directory's host lives, and stays the host. The other nodes then find the old frame under the name again.
Right: the new frame is there, as it is if the name was free all along. This breaks P202, whose only exception is the host's death or change.

## The cause

Such a rename outlived its node only as a *bequest*, which the host completes for a dead sender. `Turn::claim` makes one only if the node has no undelivered change to the new name, and none to the file that is uncommitted.
Otherwise nothing protected it. An earlier rename of the same file counts as such a change.

## The fix

A synced file's rename to a free name is committed before it is answered, unless it leaves a bequest. A file still counts as synced if its last change was such a rename.

Those renames cost one commit. A rename to a name that was free all along still costs none. Chains of bequests would spare the commit, but the host cannot complete an unlink, whose inode's half is in the sender's journal.

## The test

[`rename-to-freed-name-is-undone`](../../tests/bugs/lost/rename-to-freed-name-is-undone.py) shows it on release 0.5.0. The story `a_synced_files_rename_outlives_its_node_after_an_unlink_or_another_rename` adds the second rename.
