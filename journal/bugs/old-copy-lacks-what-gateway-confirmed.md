+++
status = "fixed"
+++

# A copy of the store that lacks a change by NFS is believed

## How it shows

A model found it, as a tester of [syncs that wait](../noting-the-disks-marks.md#syncs-that-wait). Copy the store, make a folder by NFS, kill everything at once, and start on the copy. The farm mounted it, and the folder was gone. Release 0.7.0 does the same.

## The cause

In NFS the answer to a change of names or attributes is its sync, so a workstation's `fsync` of a folder sends nothing. The gateway committed such a change before answering, but only its writes waited for the masters' notes.

## The fix

`Calls::commit_for` and a server's `fallocate` wait for the notes too. They do so under their locks, as they commit, so that the answer stays true. The wait excuses a late demote.

## The cost

Nothing for the farm's tasks. On the block store, each such change at a gateway takes a further round trip to the store, and a note at two masters. With no master it waits, as a gateway's writes do.

## The test

[`old-copy-lacks-what-gateway-confirmed`](../../tests/bugs/lost/old-copy-lacks-what-gateway-confirmed.py) tries six kinds of change. Without the fix all were answered while nothing could record them.

A second model attacked the fix with one master and no etcd, and found [that it held up the farm](gateway-without-notes-holds-up-farm.md).
