+++
status = "open"
class = "lost-data"
issue = "**In a hot directory, a synced file's rename to a name that was just freed dies with its node**. Sync the directory."
scripts = ["rename-to-freed-name-is-undone"]
+++

# In a hot directory, a synced file's rename to a name that was just freed dies with its node

## How it shows

An independent tester of hot inodes found it, on release 0.5.0.

In a hot directory, a synced file's rename to a free name dies with its node, if that node has just freed the name or moved the file.

A program publishes a frame as it often does: it writes and syncs `frame.tmp`, takes the old `frame` out of the way, and renames.
Its node is killed. The directory's host lives, and stays the host. The other nodes then find the old frame under the name again.
Right: the new frame is there, as it is if the name was free all along. This breaks P202, whose only exception is the host's death or change.

## The cause

By reading: `Turn::claim` in crates/fs/src/hot/claims/account.rs sets `stands_alone` only if the node has no undelivered change to the new name.
It is refused even if that change is durable, or is itself a bequest, which the host would make first.
CONTROL=1 lets two seconds pass between the freeing of the name and the rename.

## What was tried

Nothing yet.

## The test

[`rename-to-freed-name-is-undone`](../../tests/bugs/lost/rename-to-freed-name-is-undone.py) is expected to fail.
