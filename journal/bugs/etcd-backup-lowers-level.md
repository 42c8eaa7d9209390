+++
status = "open"
class = "wrong-data"
issue = "**A backup of etcd from before `raise-level` undoes the raise, if no master is running when it is restored.** The stale reads and unreported losses of the old level come back. Run `glockworks raise-level` again, or empty etcd instead."
scripts = ["etcd-backup-lowers-level"]
+++

# A backup of etcd lowers the protocol's level

## How it shows

An independent tester of the operator's tools found it, at 64a21240.

A cluster of 0.5.0 is upgraded, and its level raised. With the masters stopped, etcd is put back to a copy from before the raise. The cluster starts at level 14, though the runbook says that a raise cannot be undone (P252).
That is so after a clean stop, and also if the nodes run on and join a new era.

[A frozen machine's mapping](frozen-machine-stale-mapping.md) then showed old bytes after another node's synced write, which breaks P3. With etcd emptied instead, the level was 15 and it did not.

## The cause

Only the view has the level. The disk does not record it, and a new era takes it from the masters' view and etcd's (`dawn_after` in `master/keeper.rs`), whatever its members have seen.

## The test

[`etcd-backup-lowers-level`](../../tests/bugs/lost/etcd-backup-lowers-level.py) takes the etcd of [a folder of 0.5.0](../../tests/volumes/README.md) for the backup, and reads the level.
