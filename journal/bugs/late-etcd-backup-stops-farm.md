+++
status = "open"
class = "hangs"
issue = "**A late backup of etcd gets every node fenced, and the disk refused.**"
scripts = ["late-etcd-backup-stops-farm"]
+++

# A late backup of etcd gets every node fenced, and the disk refused

## How it shows

Every node is fenced, and refuses the disk. "Nothing in the code changed".

An independent reader of the journal and the documents found that it had no entry. It is told in [`undated-etcd-backup-fences-nodes`](undated-etcd-backup-fences-nodes.md).
It takes several faults. The promises: P85.

## What is left to try

A member proves that it can still write: a change of protocol.

## The test

[`late-etcd-backup-stops-farm`](../../tests/bugs/hangs/late-etcd-backup-stops-farm.py) takes the steps of that bug's script, and demands that the farm works on.
