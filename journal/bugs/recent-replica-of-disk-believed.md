+++
status = "fixed"
+++

# A replica of the disk that lags by a moment is believed after a crash of everything

## How it shows

It is what the fix for [a recent copy](recent-copy-of-disk-believed.md) has left, and was found while that was written. It takes a device, or a replica or snapshot of the store's host that keeps its files' inodes. What was synced in the last moments is gone.

By reading, a replica from a stop of over 256 nodes is believed too, if one of them crashed in it, or if the view has changed over 256 times since its newest record.

## Why no fix is possible without a wait

Take two histories. In one, everything loses power just before a write. In the other, that write is synced, everything loses power, and the disk comes back without it. In the first the farm must start (P2), and in the second it must not.
Afterwards the disk is the same in both, bit for bit. So they can differ only if the sync waited for something else that is durable. Telling etcd twenty times a second [was built](recent-copy-of-disk-believed.md#what-was-tried), and only narrowed the gap.

## The fix

[Each sync on the block store waits for the masters' notes](../noting-the-disks-marks.md#syncs-that-wait), from level 17. That entry has the cost. It stays open [on a device and on Ceph](device-goes-back-while-masters-away.md).

## The test

[`recent-replica-of-disk-believed`](../../tests/bugs/lost/recent-replica-of-disk-believed.py), unchanged. Older copies are tried on [the store](../../tests/bugs/lost/store-without-noted-sync-believed.py), [a device](../../tests/bugs/lost/device-without-noted-sync-believed.py) and [Ceph](../../tests/bugs/lost/ceph-without-noted-sync-believed.py).

A second model [attacked the fix](../noting-the-disks-marks.md#a-second-models-attack) with crashes of everything, stops and upgrades.
