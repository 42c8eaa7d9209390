+++
status = "open"
class = "hangs"
issue = "**A SAN device that goes and comes back is never opened again**. Use dm-multipath, or mount again."
scripts = ["returning-device-is-never-reopened"]
+++

# A SAN device that goes and comes back is never opened again

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

The array is away for long enough that each machine's kernel removes the device, and 5 s later it is back, as a new device behind the same link. Meanwhile a read gives EIO at once.
Afterwards the farm never comes back: every node keeps the dead device, has no lease, and fails every call.
Right: requests wait while no path works (P129), no call fails for 20 s, and work goes on within moments of the disk's return (P82, P81).

## The cause

By reading: Linux sets the size of a disk that it removes to zero (`__blk_mark_disk_dead`), so reads end at once and writes give ENOSPC. `BlockDevice::read` (crates/disk/src/device/linux.rs) makes that
`Fault::Failed`, which is a bad sector. `DeviceDisk` has no `is_broken`, and the path is opened again only after a fencing, which a disk that is away for all never brings.
A loop device stands in, and gets the same size of zero. With CONTROL=1 new devices appear behind the links, but the old ones are not removed.

## What was tried

Nothing yet.

## The test

[`returning-device-is-never-reopened`](../../tests/bugs/stuck/returning-device-is-never-reopened.py) is expected to fail.
