+++
status = "open"
class = "false-errors"
issue = "**A removed inode behind `O_PATH` or a working directory gives `ESTALE`** before Linux 6.18, or past 65,536 of them. Use Linux 6.18 or newer."
cannot_show = "It needs a kernel before Linux 6.18."
+++

# A removed inode behind `O_PATH` or a working directory gives `ESTALE`

## How it shows

A removed inode behind `O_PATH` or a working directory gives `ESTALE` before Linux 6.18, or past 65,536 of them. Use Linux 6.18 or newer.

## The cause

Older kernels cannot be asked whether an inode is still held, so it is freed at once.

The background is in [Inodes that are removed but still held](../removed-but-still-held.md).

## What was tried

No cure has been built, since the tests have no older kernel to run on. A script that held 70,000 such files took 84 s, and did not show the second case.

A fix is left to try for each case. On an older kernel, a node could invalidate the inode's names when its lock leaves, and keep the open lock until the kernel sends `FORGET`.
That needs the kernel's lock on each parent, and would cost a lock request for most inodes that are recalled. And `MOST_LINGERING`, the limit of 65,536, could be raised or made an allowance for each user, at the price of the masters' memory.

## The test

No test on one machine can show it. It needs a kernel before Linux 6.18.
