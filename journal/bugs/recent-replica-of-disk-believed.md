+++
status = "limit"
class = "lost-data"
issue = "**A replica of the disk that lags by under 1.5 s is believed** if every process that saw the later state has crashed or is cut off. That is 5 s just after a start, or if the masters have lost their notes. So, rarely, is one from the moments in which over 256 nodes left together. Replicate synchronously."
races = ["recent-replica-of-disk-believed"]
+++

# A replica of the disk that lags by a moment is believed after a crash of everything

## How it shows

It is what the fix for [a recent copy](recent-copy-of-disk-believed.md) has left, and was found while that was written. It takes a device, or a replica or snapshot of the store's host that keeps its files' inodes. What was synced in the last moments is gone.

By reading, a replica from a stop of over 256 nodes is believed too, if one of them crashed in it, or if the view has changed over 256 times since its newest record.

## Why no fix is possible

Take two histories. In one, everything loses power just before a write. In the other, that write is synced, everything loses power, and the disk comes back without it. In the first the farm must start (P2), and in the second it must not.
Afterwards the disk is the same in both, bit for bit. So they can differ only if the sync waited for something else that is durable. Nodes have no disks, so that is etcd or a master's disk.
A sync is promised to work without etcd (P84), and [a build in which it waits for the masters](../noting-the-disks-marks.md#the-two-forms) fails it while they are away, and makes the main job dearer.

Telling etcd twenty times a second [was built](recent-copy-of-disk-believed.md#what-was-tried), and only narrowed the gap. What is kept narrows it from 5 s to 1.5 s: the masters [note the disk's marks](../noting-the-disks-marks.md) in the background.

## The test

[`recent-replica-of-disk-believed`](../../tests/bugs/lost/recent-replica-of-disk-believed.py) is expected to fail, unless etcd or a master happens to hear in time.
Outside the window the copy is refused, on [the store](../../tests/bugs/lost/store-without-noted-sync-believed.py), [a device](../../tests/bugs/lost/device-without-noted-sync-believed.py) and [Ceph](../../tests/bugs/lost/ceph-without-noted-sync-believed.py).
