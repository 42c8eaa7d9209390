+++
status = "fixed"
+++

# A call waits until a frozen daemon wakes

## How it shows

Before Linux 6.9, a call that a frozen daemon had read waited until it woke.

## The cause

Those kernels cannot send a request again, so the supervisor cannot fail one that the daemon has read.

The background is in [The supervisor](../the-supervisor.md).

## What was tried

The kernel numbers its requests in order, so another process can answer one that it has never seen. A trial, on Linux 7.3, froze a daemon as it read a request, and sent `EIO` for every number up to 20,000 through a copy of its device.
A `mkdir` then ended in 0.02 s. But the daemon made the directory when it woke. And the numbers do not tell a call from a writeback: that was failed too, so `msync` gave `EIO` for a store that the daemon went on to write.

## The fix

On such a kernel the daemon lists each call that it has read, as it lists writebacks. The supervisor fails those, and the one on the doorstep, when it would have had them sent again.

## The test

[`frozen.sh`](../../tests/guest/frozen.sh), which failed on Linux 6.1 before the fix, and the simulator's `old-mounts`.
