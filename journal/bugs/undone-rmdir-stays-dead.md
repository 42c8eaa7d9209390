+++
status = "fixed"
+++

# A removed directory came back, but stayed dead on its node

## How it showed

A job removed its own working directory, and a fencing undid that. The other nodes had the directory again. On the job's node it
listed as empty, its files gave `ENOENT`, and nothing could be made in it, even after the job had ended.

## The cause

When an `rmdir` succeeds, or a rename replaces a directory, the kernel marks that inode dead, and nothing revives it while it is cached.
The removal was committed first only if another node had seen the directory, and the call succeeded even if that commit failed.

## The fix

`fs::names::announce` now commits every removal of a directory before the call returns, with its locks still held. If the commit fails, the call gives `EIO`,
and the kernel marks nothing. A file needs no such care, since the kernel asks again for its count of links.

## The test

In `tests/bugs/wrong`: `undone-rmdir-stays-dead` and `undone-replacement-stays-dead`. The simulator has `a_directory_that_was_removed_or_replaced_never_comes_back`.

## The cost

One commit for each directory that is removed or replaced. Measured with the store in memory, on a busy machine: an `rmdir` took about 0.35 ms in place of 0.13.
While the disk is away, such a call now waits for it. No format or protocol has changed.

## Attempts to break it

By reading, a hot directory's host commits a removal before it answers, so that path is covered too.

If the commit runs out of time, the call gives `EIO` with the removal still in memory. A `stat` that saw it then would leave the directory marked as removed in the daemon's
tree, even after a fencing had undone it. Two scripts of the simulator tried this with stalled flushes, one asking during the `rmdir` and one after it. In both the `stat` got `EIO`, and saw nothing.
