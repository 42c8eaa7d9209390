# `getcwd` gives an old path for up to a second

**This bug is open.**

## How it shows

`getcwd` gives an old path for up to a second after another node's rename, and during its `rmdir`. Use relative paths.

## The cause

`getcwd` sends no request, and two kernels cannot change at once. A mover that waited for other kernels would hold the rename lock that they need.

The background is in [Directories that move](directories-that-move.md).

## What was tried

No cure is known in FUSE.

## The test

[`getcwd-lags-behind-rename`](../tests/bugs/wrong/getcwd-lags-behind-rename.py) is expected to fail.
