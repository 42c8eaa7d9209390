+++
status = "fixed"
+++

# A folder's rename published a lost write

A model found it, [as a tester](../testers-pages.md).

## How it showed

A job made a frame in a temporary folder. Its node was fenced, and lost the write. The job then renamed the folder, which succeeded, and other nodes found an empty frame, or none.

## The cause

A loss is known by inode, and [a rename was refused](rename-publishes-lost-write.md) only for the inode that it moves. A file does not record which folders it is under.

## The fix

The daemon remembers where an open made a file, for as long as that is open or has something to lose. **A folder's rename gives `EIO`, once, if such a file beneath it would be refused its own rename.**
It succeeds if the job has removed that file, or another has its name. [Other files are not covered](folders-rename-publishes-reopened-frame.md).

| Other option | Against it |
|---|---|
| Walk the folder | A loss can be owed for good, and each rename of a tree would then read all of it |
| Refuse the next rename of any folder | It fails a job that has lost nothing |

An earlier fix that failed the folder's rename was built and undone. Its commits and its figures were lost.

## The cost

A copy of the name for each create, and no event. While a loss is owed, a folder's rename goes through the list of those. One can fail needlessly if another node has removed or rewritten the file.

## The tests

[`folders-rename-publishes-lost-write`](../../tests/bugs/lost/folders-rename-publishes-lost-write.py), unchanged. [`folders-rename-publishes-new-frame`](../../tests/bugs/lost/folders-rename-publishes-new-frame.py) has closed files, a lost name, and the renames that must succeed.

A second model attacked the fix with renames of folders higher up, and moved files, and found [that it used up the file's own error](folders-rename-uses-up-files-error.md).
