+++
status = "fixed"
+++

# A backup of etcd lowers the protocol's level

## How it showed

An independent tester of the operator's tools found it, at 64a21240.

A cluster of 0.5.0 is upgraded, and its level raised. With the masters stopped, etcd is put back to a copy from before the raise. The cluster starts at level 14, though the runbook says that a raise cannot be undone (P252).
That is so after a clean stop, and also if the nodes run on and join a new era.

[A frozen machine's mapping](frozen-machine-stale-mapping.md) then showed old bytes after another node's synced write, which breaks P3. With etcd emptied instead, the level was 15 and it did not.

## The cause

Only the view has the level. The disk does not record it, and a new era took it from the masters' view and etcd's, whatever its members had seen.

## The fix

Every new era begins at the newest level, as one in an empty etcd always did. The ledger shows that etcd has forgotten something, though not what, so the masters take the safe side. `dawn_after` is gone.

The ledger's records could carry the level instead. That would spare the cost below, but needs a new field on the disk and a new message, which a cluster at the old level may not send.

Still open: [a raise that no node has seen](idle-raise-is-forgotten.md).

## The cost

If etcd goes back during an upgrade, while no master runs, the machines that still have the old release are refused until they get the new one. An empty etcd did that already.

## The test

[`etcd-backup-lowers-level`](../../tests/bugs/lost/etcd-backup-lowers-level.py) takes the etcd of [a folder of 0.5.0](../../tests/volumes/README.md) for the backup, and reads the level. It keeps `up` from raising that.
