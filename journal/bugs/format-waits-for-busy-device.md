+++
status = "fixed"
+++

# `format` waited in silence for a device that was in use, and formatted it when its holder let go

## How it showed

An independent tester of [a fix](stalled-repair-writes-late.md) found it, and that fix had caused it. Something held a device with blank ends with `O_EXCL`. `format` printed nothing for 45 s, and formatted the device once it was closed.

## The cause

A format now registers a key, and registering waits for a busy device. Only `format --force` first made a request that fails instead.

## The fix

Every format of a device makes that request. Without `--force` it first checks that the device is blank, since the request can reserve it. The error now says that the holder may be on this machine.

## The test

[`format-waits-for-busy-device`](../../tests/bugs/hangs/format-waits-for-busy-device.py) failed without the fix.

## The cost

A plain format of a device reads its ends once more, and takes a second or two longer. No format or protocol has changed.
