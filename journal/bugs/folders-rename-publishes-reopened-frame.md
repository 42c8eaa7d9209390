+++
status = "open"
class = "lost-data"
issue = "**A folder's rename can succeed though its node has lost a write to a file in it**, and so publish an empty or short file. It does if the file was there before the job opened it, or the daemon has crashed since. That file's own rename, sync and `close` fail. Close each file, and check the result, before you rename its folder."
races = ["folders-rename-publishes-reopened-frame"]
+++

# A folder's rename publishes a lost write to an older file

This is what remains of [`folders-rename-publishes-lost-write`](folders-rename-publishes-lost-write.md), whose fix needs to know where the file is.
The request to open an existing file names no folder, and the list that outlives a daemon has only inodes.

A fix left to try is to record the place of each file that a lookup finds, and to put it in that list.

## The test

[`folders-rename-publishes-reopened-frame`](../../tests/bugs/lost/folders-rename-publishes-reopened-frame.py) is listed as a race, since a commit that comes by itself can save the write.
