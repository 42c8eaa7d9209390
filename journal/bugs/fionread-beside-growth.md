+++
status = "limit"
class = "wrong-data"
issue = "**`FIONREAD` on one node misses bytes that it has counted on another**, while the write that adds them is under way, or any append if the node has the file open only to append. It can also count the bytes of a write that has failed, until its node has been reached. Use `fstat`."
races = ["fionread-beside-growth"]
+++

# `FIONREAD` on two nodes disagrees during a third's append

**No fix is possible.**

## How it shows

In a check of the promises, with the seed 2715292 and no fault, `FIONREAD` on one node counted the bytes of a write that had not returned yet. On another node it then did not count them. Both agreed once the write had returned.

## The cause

[Each kernel that has the file open is told](../telling-readers-of-growth.md) of its new size, and two cannot be told at one instant. Every other way to see the new bytes sends a request, which [waits until all have been told](stat-shows-untold-growth.md).

A node whose handles only append [is told by the last of a race](../appenders-and-the-last-of-a-race.md), so its `FIONREAD` lags while appends overlap.

By reading, a `SEEK_END` can do as `FIONREAD` does, if the file is not hot, its attributes are cached, and its thread loses its processor in the few instructions between checking those and reading the size. One that [sends a request](seek-end-wakes-to-told-size.md) is safe.

## What was tried

Nothing has been built. In the kernel's source, `do_vfs_ioctl` answers `FIONREAD` for a regular file with `i_size_read(inode) - filp->f_pos`. It takes no lock and calls no operation of the file system, so it can be neither delayed nor failed.
Whichever kernel is told first can thus show the new size while another shows the old. No fix is left to try.

## The proof

Checked against Linux 6.12.

1. For a regular file, `do_vfs_ioctl` answers `FIONREAD` with the inode's size less the position (`fs/ioctl.c:858-863`). It takes no lock, and calls only the security modules. So FUSE can neither delay nor fail it.
2. Each kernel has a size of its own, and no message changes two at one instant.
3. So between the first kernel's change and the last one's, a program can ask the first and then the last, and get the new size and then the old.

That covers a write which is under way, and one that [fails after some kernels have been told](failed-append-reaches-sendfile-late.md): the same messages are needed to take the size back. An append's position is [another matter](position-counts-failed-append.md).
It does not cover the lag of a node that only appends, after one of several racing appends has returned.
That one is a choice: to end it, every append would have to wait for every appender's kernel, which [the main job's log cannot afford](../appenders-and-the-last-of-a-race.md). Such a handle cannot read the bytes that it counts.

By reading, GFS2's answer stays old until some call takes the lock.

## The test

[`fionread-beside-growth`](../../tests/bugs/wrong/fionread-beside-growth.py) is expected to fail, though it may pass by chance.
