# A call waits until a frozen daemon wakes

**This bug is open.**

## How it shows

A call waits until a frozen daemon wakes before Linux 6.9. Use Linux 6.18 or newer.

## The cause

Those kernels cannot send a request again, so the supervisor cannot fail one that the daemon has read.

The background is in [The supervisor](the-supervisor.md).

## What was tried

No cure is known but to refuse such kernels.

## The test

No test on one machine can show it. It needs a kernel before Linux 6.9.
