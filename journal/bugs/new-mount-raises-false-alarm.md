+++
status = "fixed"
+++

# A new mount reported the loss of a healthy node's changes

## How it showed

An independent tester with the recorder found it, with the seed 500. A job was writing while its folder was detached and mounted again. The old node wrote everything back and left. On the new mount, that file's `fsync` gave `EIO`, and `umount` failed.

## The cause

The new daemon took the mark and the lists under its mount point's name for a dead daemon's.

## The fix

It still inherits them, since the old one may be hung, but keeps them open. Once they show that all is saved, it drops the alarm. [A sync before then](detached-node-fails-new-sync.md) still fails.

## The cost

One `fstat` a second, and one for each sync and close, after a mount that has inherited an alarm from no dead mount.

## The test

[`new-mount-raises-false-alarm`](../../tests/bugs/wrong/new-mount-raises-false-alarm.py).
