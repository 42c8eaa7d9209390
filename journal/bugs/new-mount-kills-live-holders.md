+++
status = "fixed"
+++

# A new mount kills the holders of locks that were never lost

## How it showed

An independent tester, with the recorder, found it while reading the code for the recorder's unmounts. A job holds a `flock`. The operator runs `umount -l` and mounts the folder again.
The new daemon sends the job `SIGKILL`, and logs that it has lost its lock. There was no fault, and the old node still held the lock.
A plain `umount` is enough if the job has a mount namespace of its own, as in a container (`CONTAINER=1`, 1 run of 1).

It showed in 3 runs of 3, and in 0 of 3 without the new mount.

## The promise

P262: nobody is killed but those who have lost something. P139: after `umount -l` the node leaves at the last close.

## The cause

In release 0.5.0: `Mount::prepare` (`crates/mount/src/mount.rs`) hands `kill_losers` whatever `LockedFiles::left_at` finds under the mount point's name in `/run/glockworks`. Nothing asks whether that list's daemon still runs.
By reading, `Legacy::of` takes a live daemon's list of unsynced files for a dead one's in the same way.

## The fix

A daemon holds an `fcntl` lock on its list, and its supervisor and undertaker a `flock`. A newcomer that finds both, and no dead mount, leaves those holders to their own node.

## The cost

None.

## The test

[`new-mount-kills-live-holders`](../../tests/bugs/wrong/new-mount-kills-live-holders.py) fails without the fix.
