+++
status = "open"
class = "lost-data"
issue = "**After a crash of every node, a SAN device or Ceph's image can go back unseen by 1.5 s,** or by as long as every master was away. That is 5 s, and as long as etcd was away, if no master that is back has its notes. Replicate synchronously, and start every master before the nodes."
scripts = ["device-goes-back-while-masters-away"]
+++

# A device or Ceph's image goes back unseen after a crash of everything

## How it shows

A model found it, as a tester of release 0.7.0. It is the part of [two](unnoted-disk-goes-back-far.md) [bugs](recent-replica-of-disk-believed.md) that their fix has left. With the masters killed, a node synced for 15 s, and all 150 syncs were gone with no error.

## The cause

The masters note a device's marks in the background, and no sync waits for them. The block store's position covers all that is before it. A device has nothing like that, and can drop one write and keep the next.

## What is left to try

A form that noted each commit's record, and read nothing back, lost syncs under attack: the device dropped a commit that was under way, or a block that had been placed, and a sync on the old device had the right one refused.
A prototype that [reads every mark back](../noting-the-disks-marks.md#the-two-forms) was exact in a model, and tripled a task's reads. It is the one to build.

## The test

[`device-goes-back-while-masters-away`](../../tests/bugs/lost/device-goes-back-while-masters-away.py) is expected to fail.
