+++
status = "open"
class = "lost-data"
issue = "**A folder's rename succeeds though its node has lost a write to a file in it**, and so publishes an empty or short file. That file's own rename, sync and `close` fail. Close each file, and check the result, before you rename its folder."
races = ["folders-rename-publishes-lost-write"]
+++

# A folder's rename publishes a lost write

A model found it, [as a tester](../testers-pages.md).

## How it shows

A job has a frame open in a temporary folder. Its node is fenced, and loses the write. The job then renames the folder, which succeeds, and other nodes find an empty frame.

## The cause

A loss is known by inode, and [a rename is refused](rename-publishes-lost-write.md) only for the inode that it moves. A file does not record which folders it is under.

## What was tried

A fix that failed the folder's rename was built and undone. Its commits and its figures were lost.

## The test

[`folders-rename-publishes-lost-write`](../../tests/bugs/lost/folders-rename-publishes-lost-write.py) is listed as a race, since a commit that comes by itself can save the write.
