+++
status = "limit"
class = "wrong-data"
issue = "**`FIONREAD` on one node misses bytes that it has counted on another**, while the write that adds them is under way, or any append if the node has the file open only to append. Use `fstat`."
races = ["fionread-beside-growth"]
+++

# `FIONREAD` on two nodes disagrees during a third's append

**No fix is possible.**

## How it shows

In a check of the promises, with the seed 2715292 and no fault, `FIONREAD` on one node counted the bytes of a write that had not returned yet. On another node it then did not count them. Both agreed once the write had returned.

## The cause

[Each kernel that has the file open is told](../telling-readers-of-growth.md) of its new size, and two cannot be told at one instant. Every other way to see the new bytes sends a request, which [waits until all have been told](stat-shows-untold-growth.md).

A node whose handles only append [is told by the last of a race](../appenders-and-the-last-of-a-race.md), so its `FIONREAD` lags while appends overlap.

By reading, a `SEEK_END` can do as `FIONREAD` does, if the file is not hot and its thread stands still in the kernel between checking the attributes and reading the size, from before the growth begins.

## What was tried

Nothing has been built. In the kernel's source, `do_vfs_ioctl` answers `FIONREAD` for a regular file with `i_size_read(inode) - filp->f_pos`. It takes no lock and calls no operation of the file system, so it can be neither delayed nor failed.
Whichever kernel is told first can thus show the new size while another shows the old. No fix is left to try.

## The verdict

The kernel answers `FIONREAD` from its own size and calls no file system, and two kernels cannot change at one instant. By reading, GFS2's answer stays old until some call takes the lock.

## The test

[`fionread-beside-growth`](../../tests/bugs/wrong/fionread-beside-growth.py) is expected to fail, though it may pass by chance.
