+++
status = "fixed"
about = "as on ext4"
+++

# `FIONREAD` misses what other nodes have written since its own node died or was fenced

**With a fence agent, [no lock leaves a machine that has power](../no-lock-leaves-a-machine-with-power.md).** The case `bytes_left` of [`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py) covers it. A machine with a file open [is not spared](../a-machine-in-use-loses-power.md). What follows is still true of [a farm that chooses `"none"`](no-fence-agent.md).

## How it shows

A file is open on a node that has died, or has been fenced and not yet rejoined. Another node changes its size. `FIONREAD` counts from the old size, where `fstat` and `read` wait or fail.
It also does so just after a node has got its lease back, until [the file's end has been shown again](end-stays-hidden-after-lapse.md).

## The cause

The kernel answers `FIONREAD` from its own size, and nobody can tell such a node of the new one.

## What was tried

The count is now [right for as long as the file does not change](dead-mount-gives-false-fionread.md). No more is possible, so no fix is left to try.
For a regular file, `do_vfs_ioctl` returns the inode's size less the position, and never calls the file system. It does not even ask whether the inode has been marked bad.
So the call cannot be made to wait or to fail, and the only right number is one that the node cannot learn. A second reader of `fs/ioctl.c` agrees.

## The test

[`dead-mount-gives-old-fionread`](../../tests/bugs/wrong/dead-mount-gives-old-fionread.py) has no agent. It also shuts down ext4 and XFS with a file open, mounts the disk again elsewhere, and grows the file there.
All three dead mounts count 4,000 bytes for 5,000, while `read` fails.
