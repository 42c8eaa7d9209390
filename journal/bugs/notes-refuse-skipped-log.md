+++
status = "fixed"
+++

# The masters' notes refuse a store whose damaged log was given up on purpose

## How it shows

[An independent attack](../attacking-notes-and-splices.md) found it. It came with [the notes](../noting-the-disks-marks.md).

1. On one node, write a counter to a file and `fsync` it, ten times a second. Stop writing, and kill everything 0.3 s later.
2. In the store's `log`, overwrite the 12 KiB before the sixth value from the end. If the store still starts, those were before its checkpoint, so begin again.
3. Do as the store says: create `skip-damaged-log`, and run `fsck`, which finds the volume clean. Start everything.

The node ends with "it holds an old copy of the disk", and the store makes `old-copy`. That happened in four of the five runs in which the store had refused to start.
In three of them the same folder and etcd were then started without the notes and without `old-copy`. Each mounted, and lacked only the last four to six syncs. In the fourth, emptying etcd worked too.

## The cause

The step "stop every master" was there so that they [forget how far the store had come](old-copy-displaces-right-disk.md#the-cost). They now remember.

## The fix

Such a store does lack confirmed syncs, so the refusal is right, and the steps were wrong. The message and the manual now give the one way to go back on purpose, which is to empty etcd. Notes count only in their era.

## The test

[`notes-refuse-skipped-log`](../../tests/bugs/answers/notes-refuse-skipped-log.py) does what the message says.
