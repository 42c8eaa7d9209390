+++
status = "fixed"
+++

# A restart missed the inner mounts that jobs were using, and hung on a deep one

## How it showed

A model found both, as a tester of [the fix for restarts](restart-drops-mounts-inside-the-volume.md).

- Two programs kept reading a scratch disk inside the volume, in folders that another node was changing. Within three crashes its place was left unsealed, in both runs.
- With a mount more than 4,096 bytes deep, the next node held every call until `EIO`, for good. That fix had caused this.

## The cause

A lookup that the crash fails makes the kernel unmount what is beneath the name. The next node read the table a second later. And it opened each place by its whole path, and retried the `ENAMETOOLONG`.

## The fix

The supervisor now fails such a lookup with [an error that spares the mount](outage-drops-mounts-inside-the-volume.md). That is not enough if it dies too, or the mount is aborted.
So a thread of each node follows the mount table, and keeps the places in a file beside its other records. It writes only while the connection lives, so it sees the operator's unmounts but not those that a crash causes. The next node seals these places and those that are still in the table. The file stays as it is until that is done, so a second crash loses nothing.
A place is opened one name at a time.

A mount that is under 0.1 s old, or whose folder was renamed in the last second, depends on the table alone.

It costs a thread, which wakes when the machine's mount table changes, and once a second if there is a mount inside the volume. A task has no more events.

## The test

[`walk-after-a-crash-drops-inner-mount`](../../tests/bugs/wrong/walk-after-a-crash-drops-inner-mount.py).
