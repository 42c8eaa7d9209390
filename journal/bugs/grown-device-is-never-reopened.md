+++
status = "fixed"
+++

# A device that returns after a growth is taken for another

## How it shows

Two nodes share a loop device, and the volume is grown from 1 to 2 GiB. After 10 s the device is removed, and 5 s later it is back. After 53 s both nodes still have no lease, and a read gives `EIO`, while `status` calls the device `up`.

It showed in 3 runs of 3, and in none of 2 without the growth. Release 0.5.0 reopens no device at all. By reading, a device with a world-wide name is not affected.

It was found by an independent tester of the fix for [a device that returns](returning-device-is-never-reopened.md).

## The promise

P81 and P82: work goes on within moments of the disk's return.

## The cause

`Returning::is_the_same` (`crates/disk/src/device/returning.rs`) knows a nameless device by the first sector as that handle last read it. That is the superblock, and `grow` rewrites it from another process. The handle cannot read it again until it has accepted the device.

## The fix

Only the volume's id is compared.

## The cost

None.

## The test

[`grown-device-is-never-reopened`](../../tests/bugs/stuck/grown-device-is-never-reopened.py) showed it before the fix, and passes now.
