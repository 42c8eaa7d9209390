+++
status = "open"
class = "hangs"
issue = "**Every node is fenced** if etcd is restored from a backup that is later than a snapshot to which the disk was put back. Discard etcd's backups when you put the disk back."
races = ["undated-etcd-backup-fences-nodes"]
+++

# An etcd backup that the disk's serial cannot date gets every node fenced

## How it shows

The disk is put back to a snapshot, and etcd is emptied, as the documents say. If a backup of etcd that is later than the snapshot is then restored under the running farm, the masters take its view.
The nodes are fenced, and refuse the disk as old until every node and master is stopped and etcd is emptied again. The developer who fixed [the common case](etcd-backup-of-earlier-era.md) found it.
By reading, a backup from the few seconds before an earlier era was swept is taken too, and gets the nodes fenced once.

## The cause

Only the disk's serial orders eras, and it has gone back with the disk. To a master, such a backup looks just like a later era that began while the master stood still.

## What was tried

Ordering eras by the serial cured the common case. A master could also prefer its own era whenever it still has members. That was not built: a master that wakes from a pause believes the same, and would get a healthy farm fenced.
What is left to try is to have a member prove that it can still write to the disk before its master decides. That is a change of protocol.

## The test

`tests/bugs/stuck/undated-etcd-backup-fences-nodes.py`.
