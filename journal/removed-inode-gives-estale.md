# A removed inode behind `O_PATH` or a working directory gives `ESTALE`

**This bug is open.**

## How it shows

A removed inode behind `O_PATH` or a working directory gives `ESTALE` before Linux 6.18, or past 65,536 of them. Use Linux 6.18 or newer.

## The cause

Older kernels cannot be asked whether an inode is still held, so it is freed at once.

The background is in [Inodes that are removed but still held](removed-but-still-held.md).

## What was tried

No cure has been tried. A script that held 70,000 such files took 84 s, and did not show the second case.

## The test

No test on one machine can show it. It needs a kernel before Linux 6.18.
