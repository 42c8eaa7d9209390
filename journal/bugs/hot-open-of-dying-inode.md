+++
status = "fixed"
+++

# A hot file could be opened while it was being freed

## How it showed

By reading, and then in the simulator. The reaper cuts a deleted file's blocks out first, and lets the lock go between two transactions if another node asks for it. If the inode then became hot, a late `open` succeeded,
and the file would have read as holes.

## The cause

Only the local branch of `open` looked at the mark that says so. A hot inode is described by its host, which did not.

## The fix

Whatever requires an inode's link count to be sure now refuses a marked inode as stale, at a host or here. That covers `stat`, a change of attributes and a new link too. Only the reaper looks past the mark.

## The test

The story `reaping::a_file_that_is_half_freed_cannot_be_opened_though_it_is_hot`. Without the fix its `open` succeeds.
