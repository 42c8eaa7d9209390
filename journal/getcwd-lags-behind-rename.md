# `getcwd` gives an old path for up to a second

**This bug is open.**

## How it shows

`getcwd` gives an old path for up to a second after another node's rename, and during its `rmdir`. Use relative paths.

## The cause

`getcwd` sends no request, and two kernels cannot change at once. A mover that waited for other kernels would hold the rename lock that they need.

The background is in [Directories that move](directories-that-move.md).

## What was tried

Nothing has been built. In the kernel's source, the `getcwd` system call reads the tree through `d_unlinked` and `prepend_path` under RCU. It calls no operation of the file system, and takes no lock that a daemon could hold.
So it cannot be made to wait, and two kernels must differ for a moment. By reading, a rename that waited for the other kernels before it returned would deadlock with a rename on one of them, since each holds its own kernel's lock on renames.

## The test

[`getcwd-lags-behind-rename`](../tests/bugs/wrong/getcwd-lags-behind-rename.py) is expected to fail.
