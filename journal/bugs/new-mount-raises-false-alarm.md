+++
status = "open"
class = "false-errors"
issue = "**After `umount -l` and a new mount, `fsync`, `syncfs` and `umount` report a loss** though nothing has failed. Wait for the old node to leave before you mount again."
scripts = ["new-mount-raises-false-alarm"]
+++

# A new mount reports the loss of a healthy node's changes

## How it shows

An independent tester, with the recorder, found it with the seed 500 (`--agent --nodes 3 --faults second_mount --work locks,file,log`). Six calls of `syncfs` gave `EIO`, and an `umount` failed, with no fault.

In the script a job is writing while the folder is detached and mounted again. The old node later writes everything back and leaves. On the new mount, `fsync` of that file gives `EIO`, and `umount` exits with 32.
It showed in 3 runs of 3, and in 0 of 3 when the new mount came after the old node had left.

## The promise

P37: with no fault, no call gives an error that a local file system could not. P139 and P258 let these fail only for a loss, or for a dead daemon.

## The cause

`Legacy::of` (`crates/mount/src/durability/exposure.rs`) reads the mark and the list of files at risk under the mount point's name, and never asks whether their daemon still runs.
By reading, the opposite goes wrong too. The new daemon replaces both, so a later crash of the old one is reported to nobody.

## A cure to try

As for [`new-mount-kills-live-holders`](new-mount-kills-live-holders.md): keep each daemon's files apart and locked, and inherit them only when the lock is free, which may be long after the mount.
