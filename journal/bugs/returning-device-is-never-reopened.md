+++
status = "fixed"
+++

# A SAN device that goes and comes back is never opened again

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

The array is away for long enough that each machine's kernel removes the device, and 5 s later it is back, as a new device behind the same link. Meanwhile a read gives EIO at once.
Afterwards the farm never comes back: every node keeps the dead device, has no lease, and fails every call.
Right: requests wait while no path works (P129), no call fails for 20 s, and work goes on within moments of the disk's return (P82, P81).

## The cause

Linux sets the size of a disk that it removes to zero (`__blk_mark_disk_dead`), so reads end at once and writes give ENOSPC. `BlockDevice::read` (crates/disk/src/device/linux.rs) makes that
`Fault::Failed`, which is a bad sector. `DeviceDisk` has no `is_broken`, and the path is opened again only after a fencing, which a disk that is away for all never brings.
A loop device stands in, and gets the same size of zero. With CONTROL=1 new devices appear behind the links, but the old ones are not removed.

## The fix

`device::returning` takes a size of zero for a device that has gone. Requests wait, and the path is opened again. The new device must have the same world-wide name, or if it has none [the same volume](grown-device-is-never-reopened.md). It gets the handle's claim, and the key is checked as ever.

Ending the incarnation would have been shorter, but every node would have lost its unsynced changes and its locks in a short outage.

## The cost

Two `lseek`s for each request. It has been run only on loop devices. If the array does not know the new path for the old, the node is fenced.

## The test

[`returning-device-is-never-reopened`](../../tests/bugs/stuck/returning-device-is-never-reopened.py) showed it on release 0.5.0, and passes now.
