+++
status = "fixed"
about = "a refusal that is kept"
+++

# An etcd backup that is later than the disk gets every node fenced

## How it showed

The disk is put back to a snapshot, and etcd is emptied, as the documents say. If a backup of etcd that is later than the snapshot is then restored under the running farm, the masters take its view.
The nodes are fenced, and refuse the disk as old until every node and master is stopped and etcd is emptied again. The developer who fixed [the common case](etcd-backup-of-earlier-era.md) found it.
By reading, a backup from the few seconds before an earlier era was swept is taken too, and gets the nodes fenced once.

## The cause

Only the disk's serial orders eras, and it has gone back with the disk. To a master, such a backup looks just like a later era that began while the master stood still.

## What was tried

Ordering eras by the serial cured the common case. A master could also prefer its own era whenever it still has members. That was not built: a master that wakes from a pause believes the same, and would get a healthy farm fenced.
A member could also prove that it can still write to the disk before its master decides. That is a change of protocol, to overrule a backup that tells the truth.

## The decision

Nothing in the code changed. The disk really is older than that backup, and refusing it is what the serial is for. The refusal names the way out, and nothing that was synced is lost.
[failures.md](../../docs/failures.md#etcd) now says so, and P85 has the exception.

## The test

[`undated-etcd-backup-fences-nodes`](../../tests/bugs/stuck/undated-etcd-backup-fences-nodes.py) used to count the fencing as the bug. It now requires the refusal's words, follows them, and reads a file that was synced just before.
