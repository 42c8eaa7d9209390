+++
status = "open"
class = "hangs"
issue = "**A call waits until a frozen daemon wakes** before Linux 6.9. Use Linux 6.18 or newer."
cannot_show = "It needs a kernel before Linux 6.9."
+++

# A call waits until a frozen daemon wakes

## How it shows

A call waits until a frozen daemon wakes before Linux 6.9. Use Linux 6.18 or newer.

## The cause

Those kernels cannot send a request again, so the supervisor cannot fail one that the daemon has read.

The background is in [The supervisor](../the-supervisor.md).

## What was tried

The kernel numbers its requests in order, so another process can answer one that it has never seen. A trial, on Linux 7.3, froze a daemon as it read a request, and sent `EIO` for every number up to 20,000 through a copy of its device.
A `mkdir` then ended in 0.02 s. But the daemon made the directory when it woke. And the numbers do not tell a call from a writeback: that was failed too, so `msync` gave `EIO` for a store that the daemon went on to write.

The fix that is left to try is for the daemon to list every call that it has read, as it lists writebacks, so that the supervisor can answer just those.

## The test

No test on one machine can show it. It needs a kernel before Linux 6.9.
