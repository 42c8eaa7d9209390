+++
status = "fixed"
+++

# An etcd backup from an earlier era got every node fenced

## How it showed

An independent tester of the operator's tools found it. etcd was backed up, later lost its data while the masters were down, and so began a new era. When the backup was put back under the running farm,
every node was fenced, and lost its locks and what it had not synced. Nothing that had been synced was lost.

## The cause

Eras have random names, so a master could not tell an earlier one from a later one. It took any other era's view for news.

## The fix

The disk's serial orders them. A sweep raises it above that of every earlier era, and the masters learn of both in one pulse. So a swept view of another era with a lower serial is old, and a master writes its own back.
A node that reads etcd because no master answers [must not pass such a view over](era-backup-with-new-masters.md). Writing a view back is always safe, since the ledger exposes a view that has gone back.

[A backup that the serial cannot date](undated-etcd-backup-fences-nodes.md) is still taken for news.

## The test

`tests/bugs/stuck/etcd-backup-of-earlier-era.py`, and `eras_are_ordered_by_the_serial_once_they_are_swept` in `crates/cluster/src/view/history.rs`.

## The cost

None in speed, format or protocol. A master that is left running while the disk is put back to a snapshot, against the instructions, may now write its view back, and the old disk is then refused.
